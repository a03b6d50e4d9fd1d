# A short fault lost a whole segment directory

**Found by** an independent test of the store. A review of the design found the read-only case.

**How it showed.** One `EIO`, or a pause of the process for 30 s during a transfer, made all segments of a directory count as lost. Repair stored them again, and the store grew from 160 to 296 MiB.
A file system that was remounted read-only counted as lost too.

**Cause.** The check detached the directory at its first error. The timeout around a check measured elapsed time, which includes a pause and a wait for another disk. Reads opened their files for writing.

**Fix.** A directory fails after 30 consecutive failed checks, and has a `problem` meanwhile. Only a disk that is known to be absent fails at once: its marker is missing or another validator's.
The timeout around a check is gone. Those of [single operations](stalled-directory-takes-all-threads.md) elapse in eight waits, of which a pause ends one. A file that cannot be opened counts as missing
only if that repeats while the marker is readable. After `EROFS`, a file is opened for reading.

**Cost.** The repair of a disk that fails with errors starts after 30 s instead of 1 s.

**Tests.** `read_errors_that_end_before_the_failure_of_a_directory_cost_nothing`, and `a_segment_directory_that_is_remounted_read_only_is_still_read` in `.ci/privileged`.
