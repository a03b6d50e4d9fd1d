# Preallocation took the headroom, and the full disk never expired its data

**Found by** an independent test of four validators on file systems of 24 MiB, with a burst of 1.5 MB blocks.

**Symptom.** A validator ended with 0 to 72 KiB free, instead of its headroom of 1.5 MiB. It kept its expired segments and refused writes, also after a restart.

**Cause.** The log's grant counts the spare bytes and the active segment's preallocation. A commit could take the headroom in three ways:

1. A rollover preallocated all spare bytes for the new segment, while a commit still went to the old one.
2. After the switch, the grant still counted the old segment's preallocation.
3. The grant started from the bytes committed when it was set, so a commit after the measurement of the free space was not counted.

The rollover's checkpoint then failed. Only a checkpoint lets a segment expire, and releases its preallocation.

**Fix.** A segment preallocates at most a quarter of the headroom, so 1 and 2 together leave half of it. The grant starts from the bytes committed before the measurement.
If the first checkpoint after a start finds the disk full, the replayed segments lose their trailing zeros, which recovers a directory that is already in this state.

**Rejected, by reading the code.** Preallocating only after the checkpoint leaves 2. Truncating every segment to its records would be a lock loss at the next start:
the last checkpoint records a minimum file length, and later frame counts include a torn record. So both are kept. Preallocation that a checkpoint has recorded is thus not released on a full disk.

**Tests.** `crates/certda-store/tests/store/preallocation.rs`.

**Cost.** A disk under 4 GiB preallocates less than 64 MiB at a time. A start on a full disk reads the preallocated blocks a second time.
