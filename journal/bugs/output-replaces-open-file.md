# An output path replaced a file that the shell had opened

**Found by** an independent test of the clients.

**Symptom.** `get --output /dev/fd/3 3>>archive` left only the last block, and `post - --certificate block <block` replaced its input.

**Cause.** Only descriptor 1 was recognized, and the input `-` was compared as a path.

**Fix.** A descriptor's path is appended to, and `-` is resolved to the file behind standard input.

**Test.** `an_output_replaces_no_file_that_the_shell_has_opened`.
