# At 100 validators, `ready` took up to 350 s after a series of faults

Found by the whole promise check on `fece9b9`, on an idle machine. **Open; no fix was attempted, and no smaller test shows it.**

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

Not tried: storing that a vote is undecided, so that a restart does not repeat its wait; polling at once for a peer that waits; counting a late exchange of the second round for the third.

**The other violations on `fece9b9`.**

| Count | What the record shows |
|---|---|
| 7 late writes | The five that the report lists are pipelined states that were scheduled 17 s after the crash of all validators ended. They took 10.02 to 10.05 s |
| 1 overload | 33.5 states a second of 40, beside 33 Byzantine validators. The cause is not traced |
