# `--certificate` replaced the app's grant or log

**Found by** an independent test of the operator's tools.

**Symptom.** `certda post --certificate APP/grant.toml` exited with 0, and the grant was gone. The same held for `wal.0` and `wal.1`.

**Cause.** The command did not list the app directory's files among its inputs. `bench --output` had the same omission. The check also
ignored an input that did not exist yet, such as the log before an app's first post.

**Fix.** Both commands refuse those paths, whether or not the files exist.

**Test.** `output_flags_never_overwrite_an_input_of_the_command`.
