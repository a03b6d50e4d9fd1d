# Overload without shedding, and the rate of a large validator

## Problem

Release 0.1.0 had six load signals and shed votes, and still collapsed: at 15,000 two-call blocks a second, four validators of 2 cores certified 127 in 60 s.
Chained votes remove the cause, a pairing on the write path of every app that is behind.

## Choice

A validator refuses no write for load. A queue makes its batches cheaper, and each writer limits what it keeps in flight ([writer-window.md](writer-window.md)).
Deleted: urgent batches and their pacing, the congestion flag, reserve voters, shedding, and the read lanes with their throttle and surcharge.

The vote delay paces background work. **One signal was not enough.** With the write lag removed, the test of writes that arrive late over a slow link
failed: such a validator is idle, so its vote delay is low while repair competes with its late writes. The write lag was restored, and there are two signals.

## Steps

Four validators on virtual machines, 4 KiB blocks, one run each. The changes of the second row were not measured one by one.

| Change | Condition | Before | After |
|---|---|---|---|
| Chained votes alone | 8 cores, 6,000 a second | Release: p99 32 ms, 592 us a block | p99 56 ms, 593 us. Saturated at 8,000 to 8,400 |
| BLS lanes; the apps' lock taken in short steps; checkpoints paced by the record rate | 8 cores, saturated | 8,000 to 8,400 a second | About 12,500, at 330 us a block |
| A writer starts no upload while two of its writes are late | 2 cores, 12,000 a second for 20 s | 32 certified | 76,080 |
| Waiting states retrieve their blobs concurrently | 32 states without cached blobs, scripted validators | 33 round trips | At most 4 |

Before the third change, a writer lowered its limit only when a slow write ended, and by then every app had a full window queued.
Before the lanes, 2-core validators at 3,000 a second certified 43,946 of 60,000 blocks against the release's 59,988, so chained votes alone were a loss near capacity.

## What remains

- **8 cores, 12,500 against 20,000.** The validators are 25 to 38% idle, and about 4% of the proposals are refused because the store's backlog is full. The tunnel takes two
  thirds of a core, and the apps' Ed25519 signatures are the largest cryptographic item. They are not verified in batches.
- **One app at 150 ms, p99 238 against 200 ms.** Most seconds have a p99 of 158 to 160 ms. The first second and about every tenth are slower. BBR's periodic
  probe of the round trip has that period; this guess is not tested.
- **100 validators, 1,500 apps.** Goodput stays near 1,450 a second. With 3,000 apps starting at once it fell to 700 a second, so there the collapse is not cured. That run and
  one of 2,100 apps (about 1,450 a second) lacked 2 of 15 load hosts, whose apps could not connect to a quorum within 5 s.
- **Nominal load costs nearly what it did:** 0.88x for a validator and 0.90x for a writer. At 300 blocks a second batches are small, and the kernel and the tunnel are unchanged ([writer-cost.md](writer-cost.md)).
