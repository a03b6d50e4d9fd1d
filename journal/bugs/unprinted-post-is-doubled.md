# The repeat of a post that could not print its certificate doubled the block

**Found by** an independent test of the clients.

**Symptom.** `certda post` into a full disk or a closed pipe exited with 1 and printed nothing. Its repeat without `--sequence` became a second state.

**Cause.** The command flushed its writer after that error too, which logs the state as returned.

**Fix.** It then flushes only the submissions, and the error names the sequence. The repeat asks for `--sequence`, as after a kill at that point.
Taking it for a retry would be a guess, since a part of the output may have arrived.

**Test.** `the_repeat_of_a_post_that_could_not_print_its_certificate_is_no_new_state`.
