# Reads that repair starved

## Problem

In the [promise check](promise-check.md), about 670 blob reads took over 5 s, and one 26.7 s of its 30 s timeout, while 33 wiped
validators refilled. The other 67 were healthy and held every fragment. Times below count from the wipe.

| In the record | What follows |
|---|---|
| From 46 s, heads took 15 ms and writes 26 ms at the median, and blob reads up to 2 s | Neither the async threads nor the readers' shared rate, which heads pass too. Only fragment reads wait for the read threads |
| The reads that stalled were nearly all of sequences 303 to 315, in two runs | Only in those 13 s of the retained history were all 100 validators up, so their certificates should have the most signers, and be refilled last |
| Other blobs read in 0.1 to 0.3 s from 54 s on | With 33 fragments on the refilled validators, a read needs one healthy holder instead of 34 |
| The stalled reads ended together, at 67 to 69 s, on all 20 hosts | They probably ended when the refill reached their blobs, not when the holders served them |

The record has no validator metrics, so the right column is inference. The code has two matching defects:

1. **A holder's read threads start jobs in order.** All clients together could queue 8 fragment reads, and each peer 4 lists. With
   67 repairers, clients got a few percent of the reads. Their requests timed out in admission after 2 s, and their hedges doubled the demand.
2. **An attempt that ended with fewer than `k` fragments discarded them.** Holders that served a third of the requests
   then completed no read at all.

## Changes

| Option | Verdict |
|---|---|
| 8 fragment reads for all peers together, as for all clients | Chosen. The two together fill the 16 threads, so a client's read does not queue behind repair |
| Priorities in the thread pool | Not built: anonymous readers could then starve repair |
| A read keeps its fragments between attempts | Chosen. It drops them when their holders could complete a quorum of denials, or an expiring blob would never be `NotFound` |
| An attempt that cannot reach `k` collects fragments for another 250 ms | Needed for the above, as its first test showed: refusals arrive before fragments, and ended the attempt |

## Measurement

100 validators on one shared 32-core machine, 4,000 blobs of 160 KiB on tmpfs, no writes. A preloaded `pread` gave each holder
a device that serves one fragment every 5 ms. 33 validators were wiped, and one gateway read 40 random blobs a second for 30 s, open loop.
Alternately, three runs each. The two changes were not timed apart; each has its own test.

| | Before, `f6a088b` | After, `5040134` |
|---|---|---|
| Read p50 | 2.02, 2.03, 2.02 s | 0.05, 0.05, 0.05 s |
| Slowest read | 5.7, 15.5, 4.6 s | 0.18, 0.27, 0.24 s |
| Fragments restored on a wiped validator in the 30 s | 1,012, 1,478, 1,036 | 982, 874, 917 |

So the refill was 3 to 41% slower while the device was the limit.

## What failed

- **Wrong guesses:** a cold or damaged segment, since 13 s of writes is about 64 MiB, and the gateway's reservations. Those blobs had
  read normally until 44 s, and the check's gateways had room for twice their 32 readers.
- **The first measurement kept all 100 stores on the one real disk.** That disk saturated, over 1,000 read threads waited for it, and about 80%
  of the reads failed before and after the change. All 16 threads of each holder were busy, where fragment reads explain 12. Peers' downloads of
  certificates use the same threads and have no shared bound. The check's record shows no slow read during those downloads, so they are unchanged.
