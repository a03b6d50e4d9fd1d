# A transient read error discarded intact records

**Found by** an independent test of the store. Reads failed with EIO for half a second on four validators, while a client asked for a blob. The blob was
unreadable from then on, although no byte had changed.

**Cause.** The disk layer returned an unreadable block as ones, so that its checksums failed, and nothing ever read a damaged range again. By reading, the same error
during a start counted as lost locks, and the unread tail of the log was then truncated.

**Fix.**

- A read error is an error. It fails the request or the start. While running it also schedules the segment's verification, which holds back `ready` and denials.
- A check counts a block as damaged only if it fails again after a segment header was read. So a bad sector is repaired from the peers, and an outage marks nothing.
- Damaged ranges are read again, and records that verify return to the index. That includes ranges that earlier builds gave up, and a segment that was moved away and back.
- Relocation does not release a segment with damage until repair has ended.

Rereading alone was rejected by reasoning: an outage of all disks would empty all inventories, and the validators would deny certified states meanwhile.

**Cost.** A permanent bad sector in the format mark, or in what a start must replay, now fails the start, and needs the operator. That is up to 10 s of writes, or the whole log
if the index is lost too. The alternative counts an outage at boot as lost locks, which on more than `f` validators halts the network.

**Tests.** `read_errors_on_all_validators_lose_nothing` and `the_records_of_a_bad_sector_are_repaired` in the simulation; `an_outage_of_all_reads_discards_nothing` and
`the_records_of_a_bad_block_are_missing_until_it_is_readable_again` in the store. Those use the in-memory disk, so `an_unreadable_block_fails_the_read` covers the real disk layer.
