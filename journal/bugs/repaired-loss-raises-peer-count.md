# After a repaired disk loss, later damage needed 2f + 1 peers

An independent test of the operator's procedures found it. A validator recovered from a lost disk. Later, with `f` peers down, one flipped bit kept it from `ready`, and
`app list`, audits and denials failed for the network.

**Cause.** A comparison needed `2f + 1` peers if the process had ever lost its locks.

**Fix.** It needs them only until the validator is `ready` after that loss. It costs nothing: a restart had the same effect.

**Test.** `damage_after_a_repaired_disk_loss_needs_only_2f_peers`.
