# At 100 validators, `ready` took up to 350 s after a series of faults

Found by the whole promise check on `fece9b9`, on an idle machine. **[Fixed](#fix) in the simulation, but still open at nominal load:** a [later run](../promise-check-after-0.3.md#the-reports) took up to 362 s, and confirmed the cause. A [second fix](#second-fix-the-timeout-began-too-late) has been measured only in the simulation.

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

**What remains.** A partition that begins before the holders' first polls, within about 20 s of a restart, still adds its length to the 60 s.

A slow liar as the kth holder has [another cause](abandoned-uploads-delay-recovery.md).

## Second fix: the timeout began too late

In the full-size run on `df8ab5f4`, all validators restarted at 835 s, a partition lasted from 895 to 926 s, and they were `ready` at 1,020 s.

**Cause.** A partition does not restart `HOLDER_TIMEOUT`. But for some votes it had not begun 60 s after the restart. Two sampled holders gave up their blobs between 930 and 951 s,
so their first polls came 35 to 56 s after the restart. The second round then stayed at 45 of 66 peers, and ended at 1,012 s, which fits first polls after the partition.
A vote's first poll waited for four things in sequence: the holder's own first round (incomplete after 16 s on one sample), the write lag (up to 30 s), in a backlog the vote window, and its rank (up to 15 s).
The record does not show the share of each. All four exist to limit *completions*, and none is a reason to delay a poll.

**Startup polls.** For 80 s after its start, a validator polls for each vote of its first 40 s once that is 4 s old, and again every 4 s, until the vote's first regular task.
An inconclusive result begins the timeout, and any conclusive one cancels it. At first only `k` trusted claims did: an independent review found that a stale timeout could then give up a vote after one missed answer. Such a poll completes, settles and gives up nothing.

**Late ranks retry for a recovering peer.** After the vote window, one inconclusive poll made a late rank wait the whole 60 s, although the next poll might have settled the vote.
That is likely just after a partition, while links reconnect. It now retries with the usual backoff while a peer waits. Only a unit test covers this, and its gain was not measured.

| 25 validators in `fault_series.rs`, seconds from the first restart | Before | After |
|---|---|---|
| No write lag, false claims | 214 | 214 |
| A write lag, silent validators | 280 | 218 |
| A write lag, false claims | 274 | 214 |

*Safety.* The rule for giving up is unchanged, and so is everything that a recovering validator does.

1. A vote is given up only by a regular task that is inconclusive at least 60 s after an earlier inconclusive poll, each with a quorum. A startup poll uses the same function and the same criteria, so it is such a poll.
2. Nothing ever set a minimum age above 4 s for the earlier poll: without a lag, rank 0 polls then, and any holder may draw rank 0.
3. A poll reads the peers' promises, so it does not depend on the holder's own history. A vote whose certificate the holder has yet to fetch leaves the schedule when that arrives.
4. A startup poll cannot overwrite what a regular task has found, since its result is dropped once one has begun.
5. Further retries only add chances to complete or settle a vote.

What does change: in a backlog, unreachable holders used to get up to a minute beyond the documented 60 s by accident. And as before, if the 60 s end in a partition,
the first inconclusive poll after it gives the vote up, even if the missing holder is only slow to reconnect. The blob is then undecided, nobody denies it, and its holders keep retrying.

*Cost.* At most one more poll a second, of at most 256 votes, for 80 s after a start. No peer can trigger these. A liar that pretends to recover costs a late rank about three more polls for each inconclusive vote.

| Not built | Why |
|---|---|
| Counting the time of a partition, or a poll that was short of holders, toward the timeout | A correct holder that is unreachable in one poll alone would be given up |
| A timeout for each silent validator, not for each vote | A validator can return, vote and fail again between two polls. It also does nothing against false claims |
| Ignoring the write lag after a start | All holders would complete honest writes that are merely late, when the network is busiest |

**Still open.** A partition that begins within about 20 s of a restart, or that prevents the first poll of a holder that did not restart, still adds its length to the 60 s.

**A longer retention** took 55 intact validators out of `ready` for 85 s in the same run. They have forgotten only votes from before the old expiry cutoff, so the second round could wait
for those alone, with `lost_until` at that cutoff. That would not suffice: a peer answers only once it has resolved every vote from before it entered the epoch (H3), and the amendment begins an epoch.
The request would have to say that the asker kept its seat. Skipping the round is unsafe, because corrected clocks also lower the cutoff, and then revive hidden certificates whose promises still hold.
`known_issue_a_recent_abandoned_upload_delays_ready_after_a_longer_retention` is expected to fail.
