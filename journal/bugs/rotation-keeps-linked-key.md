# A rotation left the previous key behind a symbolic link

**Found by** an independent test of key rotations. `validator.key` was a link to another volume. The validator logged success, the link became a regular file, and the volume still held the previous key.

**Cause.** `rename` does not follow its destination. The runbook's `mv` did not either.

**Fix.** Both now replace the link's target. If that is on another file system, the validator keeps both files, and its warning names the target.

**Cost.** None.

**Tests.** `a_rotation_replaces_the_target_of_a_linked_key_file` and `a_validator_restarts_with_its_rotated_key_behind_a_symbolic_link`.
