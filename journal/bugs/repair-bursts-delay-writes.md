# Writes waited behind the repairers' batches

**Found by** the release's measurements on 100 separate machines: beside 33 rebuilding validators, writes had a p99 of 826 ms.

**Cause.** A later trace showed that half of the 67 others answered in 25 ms and the last in 150 to 170 ms, with little of that in the vote itself. A repairer read 10 MiB at once, and then sent as much at once.
Its share limits only the average, and its low-priority threads do not order packets. A write needs all 67, so each round trip met some repairer's burst. That is our reading of the trace; no packet capture confirms it.

**Fix.** While apps write, a repairer reads, decodes and sends a batch in slices of 2 MiB, under one offer. The next slice's requests queue behind the previous one's fragments, so the link paces it, and no timer does.
A slice grows to what half of the share moves during one read, so distant holders do not slow the rebuild.

**Cost.** Up to five times as many messages. See [rebuild.md](../rebuild.md#second-pass).

**Tests.** `a_write_waits_behind_no_whole_batch_of_a_rebuild` has links of 1 Gbit/s in virtual time: the slowest write took 60 ms, and now takes 31. Also `slices_are_short_beside_writes_unless_the_holders_are_distant`.
