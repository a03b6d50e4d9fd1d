# Background work beside nominal load

A validator has about 500 us of CPU for a block. This entry covers what it spends outside the write path:
the full pass after a start, checkpoints, the scrubber, and memory after a fault. **Every figure is from a
shared machine** (32 cores, load average 20 to 150), with small networks at a validator's nominal rate of 300 blocks a second.

## The background full pass

On one machine, a backlog formed 40 s after 100 validators had started, which is when the pass of S9 begins.

Sixteen validators, 300 apps, 8 KiB blocks. The figures are for one validator, in a window of 5.5 s that holds
the whole pass. The window before it had 20 batches and about 1,650 certificates.

| | Before | After |
|---|---|---|
| Certificates checked | 1,951; 1,968; 1,945 | 1,636; 1,641 |
| Certificate batches | 33; 33; 33 | 20; 20 |
| Bytes from peers | 3.1 MB | 1.6 MB |
| CPU above the window before, ms | 229; 159; 208 | 76; 78 |
| CPU in the pass's functions by `perf`, ms, one run | 131 | 21 |

One more run of each version is left out: a load spike kept its apps from reaching 300 blocks a second.
The new version had 51 batches in that run, against 32 in its window before. The CPU difference between the
windows includes other work that grows in a run's first seconds, so the profile is the better figure.
Scaled to 100 validators, which was not run, the pass took 720 ms in 17 s, and now takes about 110 ms.

The first guess was that the 100 KB answers were the cost. Two thirds were pairings: peers verify certificates in
batches at different moments, so nearly every answer held some heads that the asker had queued and not yet
verified. It verified and stored those at once, and again with its own batch.

| Option | Verdict |
|---|---|
| Wait up to 3 s for such heads before merging an answer | Chosen. It removes the extra batches. The answer counts later, never earlier |
| Ask for an empty page in a peer's first answer | Chosen. It halves the bytes and needs no new message. The first answer only dates the boot id, and a process's heads and locks only grow |
| Send the known sequences, and get only the differences | Not built: a new message, for part of the remaining 1.4 ms an answer |
| Skip heads that are one ahead | Rejected: a lock is adopted only after its predecessor, so this could drop a lost lock |

Full answers are now 200 ms apart and the empty ones 20 ms, so the pass is as long as before. With `f` peers
down it cannot complete, and it used to repeat every 4 s for ever; the pause now grows to 30 s.
A validator with lost locks does none of this, because it is not voting and has no reason to wait.

## The collapse 40 s after a start

With the two-round-trip writer, 100 validators on an idle machine (32 EPYC cores, no IFMA) held nominal load for 33 s on
23 cores. Then they took all 32, and the backlog outlasted the run. Two things begin one vote window after a start, on all
validators in the same second: the full pass, and the third round of the comparison. Each asks about 67 peers.

A profile of 25 validators, on the shared machine, had about 300 ms of extra CPU for each validator in 12 s, with a quarter of the peers.
It was allocation, copies and index lookups, and no pairings.

| Cause | Change |
|---|---|
| Each exchange of a comparison looked for a gap before every app's first state: 300 jobs with three index reads each, for each peer | One pass looks an app up once, if a stored state closes its gap, and 64 apps share a job |
| An answer of the full pass had grown with rounds, marks and intents, to 1.2 KB an app and more in a backlog | A validator that votes gets a summary of about 115 bytes. Once its own head passes the summary's last sequence, the peer's locks and intents could add nothing. It downloads only the other apps |
| The third round ran six exchanges at once, and one more every 50 ms | While apps write, one every 200 ms, plus up to 500 ms when votes are slow |
| It downloaded and verified certificates that were in its own queue | It gives recent ones their grace period first. That period, and the full pass's, grow in a backlog, so a backlog adds no downloads |

The first two changes together cut the bytes from peers, with 25 validators, from 14.6 MB to 1.2 MB, and the extra CPU to below the noise of that
machine. The changes were not measured one by one. `TMPDIR=/dev/shm scripts/bench-local --duration 60s --timeout 10s`, on the idle machine, alternately:

| | Failed, of 18,000 | p99, ms | Worst second's p99, ms | Validator CPU, us a block |
|---|---|---|---|---|
| Before, without AVX2 lanes | 5,899; 2,068; 438 | Timeout in all | Timeout in all | 1,339; 1,079; 923 |
| First attempt: 100 to 200 ms between exchanges, and a fixed grace period | 4,753; 0; 0 | Timeout; 2,789; 2,556 | Timeout; 2,998; 2,769 | 1,023; 807; 782 |
| Before, with AVX2 lanes | 411; 5; 33 | Timeout; 5,190; 7,074 | Timeout; 7,274; timeout | 857; 760; 780 |
| Final, with AVX2 lanes | 0; 0; 0 | 103; 95; 129 | 150; 146; 176 | 617; 601; 651 |

All runs of the first row, and the first of the second, had a backlog before the passes began; the host was contended during three of those. The first attempt still
tipped over in its two clean runs. The final version also had the cores that the AVX2 lanes free, so the share of the slower pace is unknown.

The passes still take about 3 of the machine's cores for 16 s, and end within the run. The price is that `ready` follows a restart under load about 13 s
later at 100 validators, and at most about 46 s, by calculation. No run had IFMA.

- **Wrong guesses.** Expiry, the scrubber, checkpoints and the reachability checks. After the passes, with expiry running, the machine is within one core of its earlier load.
- **Not built.** Skipping both passes at a network's first start would help only the benchmark. A digest of each app's state fails under load, because
  most busy apps differ between any two validators. Leaving the latest seconds out of the third round could miss the certificate that resolved a vote.

## Checkpoints

`store_benchmark load` with one store for 100 s under `strace`, and its profile with two stores:

| | No retention | 40 s retention |
|---|---|---|
| Syncs a second, apart from commits | 1.2 | 2.0 |
| Index bytes written a block, merges included | 241 | 478 |
| CPU of `maintain` a block, under `strace` | 24 us | 45 us |

Without `strace` the second is 35 us: 13 to fold records, 11 for the sweep of expired entries, 10 for
checkpoints. Commits are 170 syncs a second and over 110 us a block. A vote takes neither the index lock nor any
lock that maintenance holds across I/O, so maintenance delays it only through the disk and the CPU.

- **Phases.** Validators that start together, or see load begin together, closed segments, synced and deleted
  in the same second. Each now offsets its periods by its index. A test shows the offsets; the effect on
  latency was not measured.
- **Not changed.** A third less sweeping would save about 3 us and keep more dead entries. Leaving out one lookup for
  each new head changed `maintain` by about 1 us, which is within the noise.

## The scrubber

At 4 MiB/s it never caught up with a log that grows by 4.9 MB/s, so it never paused. It reread nearly every
fresh byte: 420 MB/s for 100 validators on one disk. The rate suits 14 days of history, and is far too high for a
short log. It now yields to writes, down to one pass a day or a sixteenth of the limit. By that rule it reads 256 KiB/s
beside nominal load on a short log, and 4 MiB/s from 360 GB on. The price is that a short, busy log's damage is found later.

## Bytes stored (T8)

The limit is 16,515 bytes a block. With a short retention each segment ends in a checkpoint, which writes about
680 bytes for each app, and the copies stay until a merge. `store_benchmark load --store-count 4`, one run each:

| Retention, run | Plain index | LZ4 blocks |
|---|---|---|
| 40 s, 12 s | 16,400 | 16,335 |
| 40 s, 30 s | 16,479 | 16,384 |
| 15 s, 15 s | 16,601 (3.166x) | 16,470 (3.141x) |

The CPU of `maintain` did not rise. Storing a location instead of each segment's highest certificates would save
more, but costs a random read for each app at expiry, and loses the certificate with a damaged segment.

## Memory after a fault (T14)

A slow validator had 320 MiB after 30 minutes of faults. Seven validators with 300 apps, nominal fragments and 600 reads a second
reproduce the growth: one validator is paused for 25 s, and later another for 15 s. Resident MiB of those two, one run each:

| | Peak | At the end | Validators without a fault, at the end |
|---|---|---|---|
| Before | 127, 158 | 124, 150 | 71 to 76 |
| Two malloc arenas and fixed thresholds | 113, 149 | 102, 135 | 60 to 63 |
| `malloc_trim`; 4 proposals for each app and 16 MiB shared | 123, 144 | 84, 75 | 74 to 78 |
| `malloc_trim`; 2 proposals for each app and 8 MiB shared | 102, 115 | 67, 57 | 53 to 57 |

The last row includes unrelated changes, which lowered all validators by about 20 MiB. So at these pause lengths the bound on
proposals did little for the peak, and the release of free pages is what brings the memory back.

There were two causes. Frames up to 64 KiB had only their app's limit of 16 MiB, so a slow validator could read
4.8 GB ahead. And glibc keeps freed pages below the top of a heap. With the bound of the third row, `heaptrack` showed a
peak of 31 MB of fragments, 34 MB of capacity in the log's buffer, 15 MB of request futures, and 21 MB of socket
and TLS buffers. Each of these now has a limit that does not depend on the length of the fault.
The 30-minute run was not repeated for this entry.

## Checked by the [reviews](independent-reviews.md)

- **Background pass.** A probe is only ever a peer's first answer, and only while the validator votes. A first answer never spans a round, so each
  peer that completes the pass was merged in full under the same boot id. S10 and the forced recovery send no probe and have no merge delay. (Review
  4)
