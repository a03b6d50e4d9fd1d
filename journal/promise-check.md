# An independent check of the promises

## The problem

The product's own tests share its authors' reading of the protocol, its libraries and one machine. A
second check had to come from the documents alone, and had to run where disks lose unsynced writes.

## Decisions

| Question | Choice | Why, and what it costs |
|---|---|---|
| Who offers the load? | Python threads in front of one gateway a host | The recorder sees only what a user sees, and needs only the standard library. 15 apps a host; without faults p50 was about 20 ms |
| How do readers learn what is certified? | They read their own host's blocks through a second gateway, and other hosts' apps by their heads | No host talks to another, so a partition cannot disturb the recorder. The checker joins the records by time, with a tolerance of 250 ms |
| When is a block read? | Once, at 50% to 75% of the retention | Loss is permanent, so a late read covers all faults before it. The last quarter leaves room to retry after an outage |
| Which BLS library? | arkworks, in batches of 2,000 with one pairing for each validator | py_ecc was installed but not tried. The batch measured 0.42 ms a certificate with 4 validators, and the whole checker about 1 ms with 100, so every signature is verified and not a sample |
| Which erasure decoder? | Lagrange interpolation in numpy | 56 ms for a 512 KiB block, so blob ids are sampled (500) and proofs are all verified |
| "Within seconds" | 10 s | Fixed before the first run, like the 240 s for recovery |
| When is a quorum back? | At the launch of the 67th honest process | The strictest reading. "When it votes" would have let the product define its own deadline |

The verifier and the codec passed the published vectors at the first attempt, so protocol.md and
encoding.md are sufficient for a second implementation.

## The first run, on `6a6e0ce`

All 549,000 blocks were certified and read back, with no conflict and no wrong answer. Writes took p50 28 ms, p99 114 ms
and at most 4.3 s, and resumed within 2.3, 2.1, 0.9 and 4.5 s. It failed on two liveness promises:

1. While 33 wiped validators caught up, 34 reads of heads and states were `unavailable` after 30 s. They lacked one or
   two answers from slow but healthy validators. `aacf22d` fixed it.
2. One of 11 wiped validators was `ready` after 254 s, with 11 Byzantine peers.

### What went wrong

- The first local run failed the 5 s limit: writes resumed 8.7 s after all 7 validators were restarted.
  All 7 logged `listening` 6.4 s after their launch, within 0.1 s of each other, on a shared machine with a
  load average of 350. I took that for a stall of the shared disk, and did not prove it. The limit stayed.
  With the data in memory the figure was 1.0 s; on separate machines 2.3 s.
- The 150 s rehearsal on 100 machines reported 45,000 blocks as "not read after the last fault", and two
  validators as never ready. Replacing a machine took 33 s, which moved the last fault past the end of the
  load. The real schedule ends its faults more than 100 s before the load.
- My restart script waited for the main thread of a killed process and 0.2 s more. Once that was too short:
  the next process found the data directory locked and exited, so one Byzantine validator was down for 163 s
  instead of lying. It counted as faulty either way.
- I expected the violations, if any, after the power loss or the 50/50 partition. The first that came was
  inside the bound, and appeared with long-lived readers, slow machines and exactly 33 validators that answer
  "catching up". With 33 that were silent, heads were read normally, and the command line, which starts with no history,
  read heads throughout. From that I guessed that the reader never asks its lowest-ranked validators. The guess
  was wrong: on a validator short of CPU, the head queries waited behind the same connection's abandoned fragment reads.
- The second violation was of my own 240 s limit, by one validator and 14 s, with a power loss in between. The
  limit stayed. The figures around it matter more: 33 wiped at once were ready within 126 s without Byzantine
  peers, and 11 needed about 200 s with 11 of them, while 11 more validators were cut off for 35 s.
  Which behavior slows repair was not isolated.
- Resumption after the 46 s partition had little margin: 4.46 s from the end of the heal, 5.16 s from its start. After
  the 31 s partition it was 0.9 s. I had defined the end of the heal as the reference before the run.
- The platform lost a validator's machine near the end, which made 34 faulty. Logging that as a fault would have
  excused the final reads from the availability check, so I left it out, and the checker reports its two consequences.
  Its memory use was at most 12% of 8 GiB 35 s earlier.
- Checking the whole record took 19 CPU minutes.

### Observations that were not violations

- Under load, `ready` drops to `repairing` for about a second on a few healthy validators at almost every poll.
  The recovery check therefore takes the first `ready`. A probe on `/ready` would flap.
- A read of an expired blob by its id takes the whole timeout while 33 validators are catching up.

## The second run, on `971ac04`, aborted

It was stopped after 925 s, because a review found a data-loss race in expiry and the code changed. The check had
not seen that race: in 277,636 blocks and 462,481 verified certificates, it found no violation. The checker's only
reports follow from the abort: 11 validators restored 5 s before it, and the blocks whose reads were not yet due.
So a clean run does not show that a rare race is absent. One validator that drops a fragment is invisible to a reader who needs 34 of 100.

## The third run, on `6f9fc02`

docs/promise-check.md has its results. The limits and the workload were those of the first run.

| Change | Why |
|---|---|
| An `unavailable` state read counts, and so does one of an expired block by sequence or certificate | The first run's checker missed two of the state reads in its first violation, and sdk.md now promises `Expired` at once |
| Recovery also needs an empty `repair_backlog`, at the end too | `ready` no longer flaps: it stays until the next start. That made "ready within 240 s" vacuous after a pause or a partition: the aborted run measured 1 to 3 s for those, and the backlog 9 to 14 s |
| `check_readiness` | That `ready` stays is itself a new promise |
| One more gateway crash, during the power loss on all validators | gateway.md now promises to finish a pending proposal as soon as a quorum is reachable |
| The restart script waits for every thread of a killed process | The last thread releases the directory's lock. No restart failed |
| The summary computes the end of the load once | It scanned all writes for each change of the faulty count. That step went from 105 s to 15 s, on a shared machine, and the checker takes 148 s |

| | First run | Third run |
|---|--:|--:|
| Head and state reads `unavailable` within the bound | 34 | 0 |
| 33 wiped at once, to `ready` | 126 s | 101 s |
| 11 wiped, with 11 Byzantine peers | 254 s | 102 s |
| Slowest write outside outages | 4.3 s | 1.0 s |
| Slowest blob read | 26.9 s | 27.3 s |

### What went wrong

- The platform lost two machines. Validator 36 was down for 7.5 minutes: I did not poll the machines, and then a planned
  replacement took 93 s instead of 33 s. Three overlaps that were planned with exactly 33 faulty therefore had 34. I
  left the loss out of the fault log, as before. Logging it gives the same two reports, and excuses 110 s that needed no
  excuse, since most Byzantine behaviors vote. I did not change the checker to remove the reports.
- Logging 97's replacement too adds 5,283 reports of votes before a full pass. It ran `sign-and-discard`, so S10 does not bind it.
- The slow replacement delayed the last third of the schedule by 59 s. I moved the second power loss on all validators
  24 s closer to the preceding wipe than in the first run. The 33 Byzantine validators then ran for 233 s instead of 266 s, and their last mix of
  behaviors for 90 s instead of 123 s.
- Three machines were lost in two full runs, and none in the aborted one. Nothing points at the product: no process was
  ever seen above 320 MiB. But the memory samples were on the lost disks. They belong on the auditor, which gets
  `resident_bytes` with every status.

### Observations that are not violations

- When 33 wiped validators began to refill, about 670 blob reads took over 5 s, and the slowest 26.7 s of the 30 s
  timeout. The median validator was at 98% CPU, and writes stayed under 0.7 s. This is the smallest margin of the run.
- Resumption after the 47 s partition took 3.9 s from the end of the heal, and 5.4 s from its start. The first run had
  4.5 and 5.2 s. After 31 s it is under 1 s, which suggests TCP's retransmission backoff; that was not isolated.
- A read of an expired blob by its id still takes up to the whole timeout while validators catch up or lie. sdk.md says so.
- The first poll with an empty backlog could precede the validator's discovery of what it missed. As a cross-check, the
  longest time that any honest validator went without an empty backlog, its fault included, was 107 s, or 198 s with a planned replacement.

## Preparing the fourth run

This section was committed before the run.

### What the lost machines had in common

Nothing that the records show. The times are those of the first unanswered status poll.

| Run | Validator | Lost after | It was |
|---|---|--:|---|
| First | 18, honest | 1,762 s | Healthy, 245 s after its last fault. It never had a full disk |
| Third | 36, honest | 857 s | 12 s into a 50/50 partition. Its disk was full 637 s earlier |
| Third | 97, Byzantine | 1,277 s | 20 s into `sign-and-discard`. It never had a full disk |

So neither the filler file, a partition's buffers nor a recovery explains all three, and each had 10 peers under the same
injections that survived. The segments use `O_DIRECT`, and no process was seen above 320 MiB of 8 GiB. Three losses in about 160
machine-hours, at unrelated times, fit a platform that reclaims machines at random. That is a guess: the last memory samples
were 35 to 200 s old. Now the auditor records each validator's `resident_bytes` with every status. Every machine also
sends its available, cached, dirty, anonymous, slab and TCP memory to two other hosts each second, from a process of its own.

### The rule for a lost machine

1. **Evidence.** A machine is lost only if the platform lists it as down outside a planned replacement. An unanswered
   status, a missing vote or a missing memory sample is no evidence. The platform is polled about every 30 s.
2. **Attribution.** If a sample of its last 60 s shows the validator above 1 GiB, or less than a quarter of the memory
   available, or if it has no sample, the product may be the cause. The loss is then not logged, and the checker's reports
   stand as violations.
3. **Response.** The machine is replaced at once, and its validator starts on an empty disk, with the same behavior if it was
   Byzantine. The schedule goes on unchanged, except that the wipe of 33 disks waits until no other validator lacks
   its locks: 34 lost disks halt writes by design.
4. **Log.** The fault has the kind `lost_machine`. It starts at the machine's last memory sample, but at most 60 s before the
   last poll that listed it as up. It is active from the first poll that lists it as down, and ends at the new process's launch.
5. **Effect.** It counts toward the bound like a replaced machine, must not vote before its full pass, and has 240 s from its
   launch to recover. Its recovery from another fault is dropped only if that was unfinished and still within its 240 s
   when the machine was lost. It changes nothing for other validators, and no safety check of an honest one.
6. **End of the run.** If it has not recovered by the final audit, that audit may lack this one holder, and the polls and the
   audit are repeated afterwards with no exception. The final reads must follow the last injected fault, as before.
7. **Other hosts.** A lost load host is replaced, and continues with 15 new apps. Its incomplete record is left out of
   the verdict on progress, but a wrong result in it counts. The loss is a violation unless the host's samples show
   a quarter of its memory available, as in rule 2, since a gateway may be the cause. If the auditor is lost, the status polls come from a standby host.
8. **Disclosure.** After any loss the checker runs a second time, on all records and without the losses in the log. Every
   report that differs between the two is published, as is the time for which a loss made more than 33 faulty.

No limit, timing or workload is loosened. The rule has a second half, because the old checker did not notice a validator that
exited on a living machine if a planned restart followed: `check_uptime` now reports any validator that leaves `status` unanswered for
10 s outside its logged faults. In the three old records the longest such time, apart from the three losses and my
failed restart, was 0.6 s.

### Other changes, all stricter

| Change | Why |
|---|---|
| A validator is held to every promise until it becomes Byzantine | The checker exempted it for the whole run, so a third of the validators' recoveries, readiness and refusals went unchecked. The third run's record passes with that too |
| Three invalid encodings of 16 MiB: before the wipe of 33, before the wipe beside Byzantine peers, and with 33 Byzantine | All invalid blobs had 8 KiB. A wiped validator empties its backlog only once the proof is certified, which large proofs make harder |
| A power loss on 11 validators while their disks are full | storage.md promises that a full disk opens, and resumes once it has space |

## The fourth run, on `2436f1f`

The checker, unchanged since before the run, exited with 1. [promise-check-results.md](promise-check-results.md) has the results. There was no budget for another run.

| | Third run | Fourth run |
|---|--:|--:|
| Safety reports | 0 | 0 |
| Slowest resumption after the second partition | 3.9 s | 15.1 s |
| Median recovery after a power loss | 12 s | 92 s |
| 11 wiped, with 11 Byzantine peers | 84 to 102 s | 142 to 149 s, and 306 s |
| 33 wiped at once, to `ready` | 101 s | 101 s |
| Blob reads over 5 s while those 33 refilled | about 670 | 2 |
| Blob reads, p99 | 0.8 s | 2.1 s |
| Validators with a backlog, per poll, in a period without faults | 0.7 | 10 |
| Honest validators with a backlog, in each of the last 30 polls | 0 | 0 to 11 |
| Machines lost | 2 | 0 |

The code, the machines and the three large blobs all differ between the two, so the table attributes nothing.

### The product's violations

1. **Resumption.** On one gateway, ten writes timed out 30 s into the partition. Their retries failed 30 s later with `47 validators
   gave a current answer`, and named validators 0 to 49 as unreachable, 14 s after the heal. Other apps on the same connections had
   certificates from 2 s after the heal. sdk.md says that a writer asks for its head again after 30 s without a certificate. My guess
   is that this query does not return to validators that have failed. Why only one of 20 gateways was hit, I do not know.
2. **Incomplete audit listings.** After each power loss on all validators, they voted within seconds, and over 80 of them stayed `repairing` for a
   minute or more. One log shows the comparison ending 63 s after the start, with a backlog of 1. That fits the documented 60 s wait for
   unreachable holders; one Byzantine validator was silent. The third run had the same silent validator, and no such wait.
   `9706311` is meant to fix this; the check has not run on it.
3. **A recovery of 306 s.** Validator 52 took 154 s to compare its inventory, where its neighbor took 105 s. So it was still refilling
   when all validators lost power, and it then shared their wait and the partition. It also missed 2% of the later votes, so its
   machine was probably slow. The limit stayed.
4. **Backlogs at the end.** They were still appearing 50 s after the load. On 11 validators, the counters of repaired fragments, repaired
   certificates and failed repairs did not move in 4 s, so the entries may leave without a repair. No sampled blob lacked an honest holder.

### What went wrong in the check

- The rule covered a machine that is down, and the platform's fault was another: validator 4 stayed up with broken inbound links.
  The platform listed that at the load's start, and I saw the listing clear and went on. I should have waited for a clean listing and replaced the machine
  before the load. It came back after a one-way partition, at 142 s, and lasted through the overlap of slow disks, full disks and wrong clocks. All 7,539
  certificates from 166 to 195 s had exactly 67 signers, and 7,445 had validator 4. The standby host got its status in all 39 polls.
  I replaced it at 298 s, and logged only that. I did not restart the run, or extend the rule after the fact.
  So that one overlap has no clean result on this commit.
- The same broken links probably delayed the command that started the recorders, so the first seconds' writes were up to several seconds late.
- I polled the platform about every 30 s, but once not for 190 s, and a few times for up to a minute. The memory samples show that no machine was down then, apart from a planned replacement.
- That gap delayed the wipe of 33 disks by 120 s. I shortened two idle periods, by 20 s before the first Byzantine validators and by 26 s before the second restore.
  The first large blob then expired 155 s after that wipe, which would have hidden an uncertified proof from the 240 s limit. The validators' logs
  show all three large proofs certified.

### Memory

No machine was lost, so the earlier losses stay unexplained. No validator's machine ever had less than 6,979 of its 8,010 MiB available, or more
than 57 MiB in TCP buffers. The largest process was a Byzantine `silent` validator, at 634 MiB. The platform's own readings were at most 15%. The same
schedule thus comes nowhere near exhausting a machine's memory, which makes reclaimed machines the likelier cause.

## Preparing the fifth run, a reduced one

This section was committed before the run. A full check costs about 160 core-hours, and 21 were left. So 100 validator
processes share 10 machines: one of 3 cores for each of the schedule's nine groups of 11, and one of 1 core for validator 99.
The checker, its limits, the duration, the retention, the 260 dishonest apps and the order of the faults are those of the fourth run.

| Adaptation | Why |
|---|---|
| 8 apps on 2 load hosts, with blocks of 128 KiB: 2.7% of the nominal blocks and 0.7% of the bytes | See the rehearsal below |
| Three invalid encodings of 5 MiB instead of 16 MiB, at 520, 1,130 and 1,600 s | A machine downloads each 11 times. 5 MiB is still above the 4 MiB from which proofs share a voter's memory limit |
| The 50/50 partition is 45/55, with one load host on each side | A machine cannot be split. Neither side has a quorum |
| Replacing the machines of validators 44 and 0 replaces 11 validators each | With the 11 Byzantine ones that makes at most 33. Moving both to validator 99 would have made 34 during the next overlap |
| A slow disk has 220 operations and 2 MiB a second, for 11 validators | 20 operations each, as before. In the rehearsal those validators signed 1% of the certificates |
| A wrong clock is -60 s, +60 s and +1 day in turn, about 13 s each | One clock serves all 11. Before, a third of them had each offset |
| A gateway crash kills one of the two gateways | There were 20, and five were killed at a time |
| The rule for a lost machine applies to all of its validators | |
| The load starts only after the platform lists no broken link | The fourth run's lesson |

The rehearsal ran the code of `775d9aa` for 155 s on 2-core machines, with 20 apps and four pairs of gateways. Without faults the machines were
28% busy, and writes took 18 ms. After a power loss on all validators, writes resumed in 4.0 to 4.5 s and then took 0.7 to 1.2 s each. With 22 disk losses,
11 Byzantine validators and a large invalid blob on top, most machines stayed above 80% for 110 s, and the apps fell 45 s behind. That left no headroom, so
the run has 3 cores a machine and 8 apps. This choice makes the run easier, and it was made after seeing that overload.
The auditor's record of the rehearsal exceeded the platform's download limit and was lost, so the rehearsal has no verdict.

## The fifth run, reduced, on `19363fb`

It ran once, and the checker exited with 0. The platform listed no lost machine and no broken link; I polled it every 30 to 70 s.
The run and its rehearsal cost 19.7 core-hours. [promise-check-results.md](promise-check-results.md) has the counts.

| | Fourth run | Fifth run |
|---|--:|--:|
| Blocks a second | 300 of 512 KiB | 8 of 128 KiB |
| Reports | 909 | 0 |
| Slowest resumption after the power losses | 3.1 and 2.2 s | 3.1 and 3.1 s |
| Slowest resumption after the partitions | 1.0 and 15.1 s | 1.2 and 0.8 s |
| Unavailable audits | 5 of 75 | 0 of 77 |
| Median recovery after a power loss | 92 s | 12 s |
| 33 wiped at once, to `ready` | 101 s | 47 s |
| 11 wiped, with 11 Byzantine peers | 142 to 149 s, and 306 s | 44 to 49 s |
| Validators with a backlog, per poll, in a period without faults | 10 | 0.3 |
| Honest validators with a backlog, in each of the last 30 polls | 0 to 11 | 0 |
| Slowest blob read within the bound | 22 s | 1.9 s |

The code, the load and the machines all differ, and the old code did not run on this set-up, so the table attributes nothing to the fixes.

### What it shows about each violation of the fourth run

| Violation | Evidence | Strength |
|---|---|---|
| Late resumption | All 8 apps timed out 30 s into the 45 s partition, as those ten had, and resumed within 0.8 s of the heal | Weak. The bug hit 1 of 20 gateways, and this run had 2 |
| Incomplete audit listings | Audits that began 12 and 9 s after the two power losses on all validators succeeded, in 6 and 13 s, beside the same 11 Byzantine peers. Every honest validator had recovered within 15 and 22 s | Moderate. With 8 writes in flight instead of 300, a power loss is less likely to leave the undecided blob that caused the 60 s wait |
| A recovery of 306 s | Every disk loss was repaired within 10 s of the 42 s without votes, before the next outage | None. No outage interrupted a refill |
| Backlogs at the end | None in 30 polls | Weak. Their number may follow the write rate, which was 38 times lower |
| The overlap of slow disks, full disks and wrong clocks, which had no clean result | No report, and the three groups' faults took effect | It has a clean result now, at this load |

### Observations that are not violations

- The machines with 11 validators had a median CPU use of 35%, and were at 90% or more in 5% of the seconds. They averaged about 80% after each power loss on all
  validators, and while 33 wiped ones refilled. After those power losses writes took 0.3 to 0.5 s until the backlog was gone, within 22 s, and then 20 ms again.
  So a restart of all validators is expensive even with 2,400 blobs. The rehearsal's lasting overload did not recur, with other code, half as many cores again, and 8 apps instead of 20.
- Byzantine validators reported 90 times that a certificate held a vote of which their log had no record, and went back to `catching_up`. No honest validator did.
  In the phase with 33 `sign-everything`, 30 were in that state at once. They still signed about 70% of the certificates, but S10 keeps such a validator from answering catch-up
  queries, so they may have lied less than the behavior intends.

### Deviations

- The wipe of 33 disks came 38 s earlier than in the fourth run, so that the first large invalid blob was retained for all of their 240 s.
- The replaced machine of validators 44 to 54 was wiped again after 39 s instead of 16 s, still before they voted.
- Starting a replaced machine's validators includes 7 to 10 s of copying files. The fault log has their launch times instead, which is stricter for the check of votes.

## Findings of the [reviews](independent-reviews.md)

- **Review 5, finding 4** (certain). The rule for a lost machine attributed only the loss of a validator. A gateway that exhausted its host's memory
  was excused, with any wrong result in its record, and so was a machine without samples. *Remedy:* Fixed in the rule's text, in `be44f96`, before the
  run.
- **Review 6, finding 8** (by the code). `check_recovery` no longer sees a hidden blob, or its proof, that is never repaired. Before, its last poll
  could fall into a retry. It counts no holders of hidden blobs. *Remedy:* Stated in [PROMISES.md](../checks/promises/PROMISES.md#not-observed). The
  simulation still fails, since it reads each certifiable blob from each validator.

## Checked by the [reviews](independent-reviews.md)

- **The rule for a lost machine** needs the platform's report, so a validator that exits or stalls on a living machine is not excused, and
  `check_uptime` now reports that. It drops only a recovery that was still within its limit, and the last audit makes no exception. Two weaknesses
  remain. The attribution is made by hand and looks at memory alone, so another way for the product to bring down a machine would be excused. A loss
  that makes 34 faulty also suspends the time limits of all clients. The second verdict, without the losses, shows both. (Review 5)
