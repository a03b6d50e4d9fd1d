# Draining a backlog beside slow validators

## Problem

After the second power loss of the 100-machine promise check, each write took about 1 s for a minute. The apps post once a
second, so their backlog of 16 s did not shrink. No time limit applied there, but P4 promises progress within seconds.

Most of that minute had another cause: full comparisons that repeated their turns beside an undecided blob ([repair.md](repair.md)).
Reading the write path for it showed a second one. During congestion a writer waits for the remaining votes before its next
proposal, for up to 250 ms plus twice the time to the quorum. Congested validators take about 250 ms to a quorum, so one validator that
always votes at the last moment makes a write take 1 s. No benchmark had combined an outage with slow validators.

`OUTAGE` in `scripts/bench-local` now does. With 33 validators that delay each answer by 0.25 to 4 s, **a pause of 4 s started a
backlog that grew until the run ended**, by 0.7 s each second. Those validators cost twice: one of them nearly always holds the wait to its end,
and those that happen to be in time make each signer bitmap different.

## Options

| Option | Outcome |
|---|---|
| Wait as long as the quorum took, at least 250 ms | Kept, `a8ec204`. It bounds what any validator can add. Alone it was not enough on a saturated machine |
| Leave validators that missed 2 of the last 8 proposals out of the wait and the certificate | Kept, `f218b1e`. It reuses the rule for validators that sent invalid votes |
| Leave them out after one miss | Not built: correct validators miss single proposals in a backlog, and each would change five bitmaps in place of one |
| Only stop waiting for them | Not built: the votes that arrive anyway still make the bitmaps differ |
| A streak of timely votes that doubles with each miss | Not built: at one proposal a second it needs about 20 s to converge |
| No wait | Measured earlier: the quorum's bitmap costs four times as much, and the backlog stays ([write-path.md](write-path.md)) |

If more than `f` validators are unreliable, correct ones are among them, and none is left out.

## What each change gains by itself

Each against its parent, alternately, three runs on an idle 32-core machine: 300 apps, 64 KiB a second each, data in memory. The runs of the
first change took 25 s, and those of the second 22 s. No write failed.

```sh
TMPDIR=/dev/shm FAULT=slow FAULT_DELAY=2 OUTAGE=4 scripts/bench-local --duration 22s --size 64KiB
```

| Load | Figure | Before | Shorter wait | Its parent again | Unreliable ones left out |
|---|---|---|---|---|---|
| 33 of 100 slow, 4 s outage | p50 of the last second, s | 17.7, 17.2, 17.3 | 9.2, 9.2, 8.4 | 8.5, 8.1, 9.3 | 0.1, 0.1, 0.1 |
| | Validator, us a block | 934, 890, 885 | 893, 868, 841 | 893, 869, 873 | 689, 702, 693 |
| 10 of 31 slow, 6 s outage | Seconds with a p50 from 0.1 s | 17, 16, 16 | 10, 11, 11 | 11, 11, 11 | 10, 10, 10 |
| No fault, 4 s outage | The same | 15, 15, 15 | 16, 14, 13 | 14, 17, 15 | 14, 15, 14 |
| 33 send invalid votes, 2 s outage | p99, ms | 2,800, 2,863, 2,652 | 2,804, 2,574, 2,642 | 2,748, 2,654, 3,441 | 2,771, 2,708, 2,662 |

**Wrong guess:** that the shorter wait would suffice. It does with spare CPU, as the 31 validators show.

With 13 validators, 150 apps and an 8 s outage on a shared machine, the backlog also drained within 11 s beside 4 validators that
were killed or had one of eight other behaviors, and within 12 s for two calls. Those were single runs.

Without a fault, `775d9aa..b65df58` as a whole changes nothing measurable. At nominal load for 15 s, the p99 was 64, 62 and 67 ms before and 68, 64 and 64 ms
after, and a validator took 607, 603 and 597 us against 612, 607 and 607.

## What remains

- The backlog still grows for about 5 s after the outage, and we did not find out why.
- A faulty validator that is always just in time still doubles a write's time during congestion. In virtual time a write then takes 500 ms.
- While a correct validator is left out, faulty ones can use two grace periods, for up to 7 writes (finding 2 below).

## Findings of the [reviews](independent-reviews.md)

- **Review 6, finding 1** (reproduced). Since `f218b1e`, a quorum that needed a reserve voter waited a grace period even if only other reserve voters
  had not answered. Beside a silent and a refusing validator, one correct validator that had been late twice made 5 writes take 2.5 s instead of 1.25
  s. *Remedy:* Fixed in `d12c699`.
- **Review 6, finding 2** (reproduced, bounded). While a correct validator is a reserve voter, faulty ones that miss no proposal can use two grace
  periods, and the second grows with the first. With votes after 250 ms, two of 7 validators made each write take 997 ms instead of 499 ms, for 7
  writes. Two that fall silent cost 1 s more, once. *Remedy:* Open. One deadline for both periods would end it, but reserve voters that vote early
  would then make correct validators miss it.

## Checked by the [reviews](independent-reviews.md)

- **Reserve voters (P4).** Their votes are still used after one grace period, so they cannot stop a write. Up to f faulty validators alone gain
  nothing that withholding their votes did not give them. Findings 1 and 2 need a correct validator among the reserve voters. (Review 6)
