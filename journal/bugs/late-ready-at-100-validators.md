# At 100 validators, `ready` took up to 350 s after a series of faults

Found by the whole promise check on `fece9b9`, on an idle machine. **[Fixed](#fix) in the simulation, but still open at nominal load:** a [later run](../promise-check-after-0.3.md#the-reports) took up to 362 s, and confirmed the cause.

**Symptom.** 100 recoveries exceeded 240 s. Writes and reads continued, and no validator lacked a sampled fragment.

| Seconds of the run | Faults | `ready` again |
|---|---|---|
| 735 to 1,044 | 22 validators crash; a partition; all crash (825 to 835); a partition into halves (895 to 925); 11 restored disks and 11 pauses. 11 are Byzantine | 86 validators within 2 s, at 1,044 |
| 1,285 to 1,640 | 11 crash; one machine is replaced; all crash (1,380 to 1,395); a partition into halves (1,445 to 1,490). 11 are Byzantine, and 33 from 1,540 | 67 validators within 8 s, at 1,640 |

Of the 100, 66 are from the second crash of all (246 s). The others began earlier, and a crash of all interrupted them: 22 of 289 s, one of 294 s, and 11 of 340 to 350 s.

**Likely cause.** The validators become `ready` together, so they probably wait for the same thing: the second round of the comparison, which needs the peers' earlier votes resolved.
Three apps abandon uploads throughout. Beside a liar each such vote is given up only after 60 s of inconclusive polls, and a poll that is short of votes restarts that time.
The record has no reasons for the waits, so that run could not confirm this. With 10 validators the same schedule takes up to 208 s.

Shortening that wait would let a validator report `ready` without a hidden certified blob, so it needs more than a smaller constant.

**Confirmed on `fec632c`**, whose check records what each validator waits for. The two crashes of all took about 175 and 195 s. The 33 late recoveries (247 to 302 s) were of validators
that had restarted 65 to 90 s before such a crash, were not yet `ready`, and started again. After the second one:

| Seconds of the run | The validators wait for |
|---|---|
| 1,395 to 1,445 | Their peers' first polls. After a start every unresolved vote counts as new, and ranks from 16 on wait for its vote window. Sampled peers had up to 630 overdue votes |
| 1,445 to 1,491 | The end of the partition, in which polls show nothing |
| 1,491 to 1,570 | Validators 35 to 68, without which 66 peers cannot be reached. The three of them that were sampled gave up about 200 blobs each after `HOLDER_TIMEOUT`; the five others at most one |
| 1,570 to 1,590 | The third round, which is paced, and begins only after the second |

**The other violations on `fece9b9`.**

| Count | What the record shows |
|---|---|
| 7 late writes | The five that the report lists are pipelined states that were scheduled 17 s after the crash of all validators ended. They took 10.02 to 10.05 s |
| 1 overload | 33.5 states a second of 40, beside 33 Byzantine validators. The cause is not traced |

## Fix

`repair_tests/fault_series.rs` replays the second series in virtual time, with a tenth of the validators lying, three abandoning apps and one writer.
The partition ends 201 s after the first restart, and no validator can be `ready` before that. Each figure is one deterministic run.

| Seconds from the first restart until all are `ready` | 25 validators | 100 validators |
|---|---|---|
| Before | 263 | 281 |
| Late ranks poll for a recovering peer | 217 | 233 |
| The third round overlaps the second | 272 | 280 |
| Both | 214 | 221 |

The overlap alone gains nothing measurable: any change of timing changes the later uploads and their ranks, which moves the result by about 10 s.

**The cause was narrower than it seemed.** A restart does not make a late rank wait for an old vote's window, since that wait follows the app's timestamp.
It was the *new* votes, cast just before or after the crash. A late rank first polled for them after 4 + 36 + up to 15 s. That fell into the partition,
so their `HOLDER_TIMEOUT` began only at its end. Nearly every holder has a late rank for some blob, so nearly all of them delayed their peers.

**Late ranks poll for a recovering peer.** They still take their turn, 8 to 15 s after the first rank. This includes the votes of one window after the awaited
instant, because the third round asks for those too late. If that poll is inconclusive, the next follows when the window has closed, and can be final.
In a backlog they wait as before, since 84 more completers would prolong it. A liar that pretends to recover costs each holder one more poll for each batch of overdue votes,
and some duplicate completions of blobs that the first 16 ranks have not finished in 8 s.

*Safety.* A rank only spreads the load, and any holder may draw an early one, so no earlier argument could rest on the later poll. The rules for the outcomes are unchanged. A vote is
settled only by a poll that began after its window closed. It is given up only after two inconclusive polls with a quorum, 60 s apart, and then it is listed as undecided, so that nobody denies its blob.
What does change: late ranks used to give unreachable holders about 115 s by accident, and now give them the documented 60 s and their turn.

**The third round overlaps the second.** It begins when the vote window has closed, at its usual pace, and asks only peers that the second round has counted, until that round ends.

*Safety.* Both rounds need the same number of peers under the same conditions as before, and `ready` needs both. A peer's answer replaces its list of undecided blobs,
so a late answer to the second round could drop a blob that the third had relied on. The order for each peer excludes that, across a change of epoch too.

| Not built | Why |
|---|---|
| A stored record for an undecided vote | The wait is the longest over all votes, and an app that keeps abandoning always has votes that are not given up yet. The record would help only once it has stopped, and each receipt would have to revoke it durably |
| A shorter `HOLDER_TIMEOUT`, or one that begins without a quorum | Correct holders of a hidden certificate would get less time to return |
| No pacing for a late third round | After a crash of all, 100 validators would run it in the same second, which has [overloaded a machine](../background-work.md) |
| Counting a late exchange of the second round for the third | Most peers are counted early, so it would save only the last few exchanges |

**What remains.** A partition that begins before the holders' first polls, within about 20 s of a restart, still adds its length to the 60 s. A write lag adds up to 30 s to those 20.

A slow liar as the kth holder has [another cause](abandoned-uploads-delay-recovery.md).
