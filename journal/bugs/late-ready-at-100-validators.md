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
The record has no reasons for the waits, so this is not confirmed. With 10 validators the same schedule takes up to 208 s.

Shortening that wait would let a validator report `ready` without a hidden certified blob, so it needs more than a smaller constant.

**The other violations.**

| Count | What the record shows |
|---|---|
| 7 late writes | The five that the report lists are pipelined states that were scheduled 17 s after the crash of all validators ended. They took 10.02 to 10.05 s |
| 1 overload | 33.5 states a second of 40, beside 33 Byzantine validators. The cause is not traced |
