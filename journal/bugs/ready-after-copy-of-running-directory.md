# A validator restored from a copy of its running directory was `ready` without fragments

**Found by** an independent test of the operator's tools. It copied three validators' segments, and 12 s later their indexes, and restored them in turn
by the runbook. Each was `ready` with no backlog, and 18 of 160 certified blocks were lost.

**Cause.** The copy of a preallocated segment ends in zeros, in which the later index lists records. The comparison with the peers believed the index.
`ready` also ignored the sweep that removes the entries of known damage, which takes minutes with millions of blobs.

**Fix.** The checkpoint has a list of ranges to verify. A lock loss adds the whole log, any other start the last segment, and damage or a read error its
segment. No comparison counts until the list is empty and the sweep has ended.

Two cheaper checks were rejected by reasoning. Each segment's last frame proves nothing, since a writer can overtake the copy and leave a hole in the middle.
File identities do not tell which segments differ, since `cp -a backup/. data` keeps them.

**Cost.** After a restore, `ready` waits for one read of the log: by calculation 3.3 hours for 5.9 TB at 500 MB/s. The validator votes, serves and repairs
meanwhile. Any other start reads up to 1 GiB first.

**Tests.** `restores_from_copies_of_running_directories_lose_nothing_in_any_order_of_copying` in the simulation, and the store's `verification` tests.
The former still passes if a restore verifies only the last segment; `a_restored_validator_repairs_an_incomplete_closed_segment_before_ready` then fails.
The simulation used to read fragments through the validator, only after a loss, and such a read starts repair. It now also reads a duplicate of the disk
whenever a validator becomes `ready`.
