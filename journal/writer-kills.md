# Killing the writer at every step

A writer without a disk relies on its successor's takeover after every crash. The model check covers that rule, but not the
driver around it: retries, cached views, timeouts and real processes. `certda-testkit writer-kills` is an independent test of those.
[testing.md](../docs/testing.md#writer-kills) describes it.

## Design

- **Breakpoints, not timers.** A write takes a few milliseconds, so a kill on a timer seldom splits one request between validators.
  A transport wrapper lets the i-th request of one kind reach j validators, and delays everything after it.
- **The app follows the errors' advice.** It passes the sequence that `SequenceRequired` names, and gives other content to a sequence that was
  reported as free. A wrong hint then becomes a dropped or doubled block.
- **Signatures are recorded before they are sent,** in every domain. An app's first 128 headers are replacements, which make no equivocation
  proof, so half of the apps also start with a mark that skips them.
- **Old writers are reused.** Four of the five bugs need a writer whose view is stale.

## Bugs

The first three were found by reading the driver, and the harness then hit the first two within 100 kills. Each has a test in
`certda-client/tests/writes/stale_writers.rs`.

| Bug | Effect | Seen on processes |
|---|---|---|
| A call survived a preemption after its intent was sent, and found its own block among another writer's states | `SequenceRequired`, which is not retryable, for a call that added a state | 183 states in 6,500 kills |
| `SequenceRequired` was answered from a stale view | Its `next_sequence` was taken. If that state was equal, the new block was dropped | 155 dropped blocks in 6,500 kills |
| A gap expired without a view while the window was not empty | `SequenceGap` for the true next sequence | Never: it needs 2 s without a quorum |
| A cached equal state was returned before newer states were searched | An older `equal_sequence`, so the retry was doubled | Once in 6,500 kills |
| The backoff after a preemption was up to 16 times one sample of the quorum's latency | After one quorum of 3 s, the writer sent nothing for over 30 s | Twice in 8,000 kills |

## Results

Each run has `--vote-window 4s --clock-allowance 1s`, the default timeout of 30 s, a development build and data in memory.
All 16 ran at once on 8 cores of a busy machine, so the durations are not latencies of the product.

This is `--kills 500 --seed 6` on 80404ab: 8,037 kills, 38,429 states, and no violation.

| n | `--fault` | Kills | Validator faults | States | Stated waits | Timeouts | Slowest success (s) | Violations |
|---|---|---|---|---|---|---|---|---|
| 4 | lying | 503 | 152 | 2055 | 0 | 0 | 8.9 | 0 |
| 4 | none | 501 | 0 | 2188 | 0 | 0 | 5.3 | 0 |
| 4 | paused | 502 | 7 | 2552 | 1 | 0 | 19.3 | 0 |
| 4 | restarted | 506 | 255 | 2294 | 0 | 10 | 16.3 | 0 |
| 4 | wiped | 501 | 13 | 2276 | 0 | 0 | 8.6 | 0 |
| 5 | lying | 503 | 198 | 2410 | 0 | 0 | 6.0 | 0 |
| 5 | none | 509 | 0 | 2186 | 0 | 0 | 5.4 | 0 |
| 5 | paused | 501 | 8 | 2466 | 1 | 0 | 10.0 | 0 |
| 5 | restarted | 501 | 282 | 2493 | 0 | 1 | 19.9 | 0 |
| 5 | wiped | 502 | 16 | 2341 | 0 | 0 | 6.6 | 0 |
| 7 | lying | 500 | 402 | 2337 | 0 | 0 | 12.0 | 0 |
| 7 | lying-and-wiped | 501 | 219 | 2523 | 0 | 0 | 10.0 | 0 |
| 7 | none | 501 | 0 | 2318 | 0 | 0 | 11.0 | 0 |
| 7 | paused | 502 | 16 | 2980 | 1 | 0 | 26.5 | 0 |
| 7 | restarted | 503 | 368 | 2505 | 0 | 4 | 21.8 | 0 |
| 7 | wiped | 501 | 32 | 2505 | 0 | 0 | 13.1 | 0 |

A stated wait is a `PendingUnrecoverable` after 30 s, for an app with a lowered `fast_quorum`. Shorter waits count only toward the slowest success.
Another 2,740 writers were paused, 1,345 kept running with delayed requests, and 1,390 had their calls dropped. 4,138 blocks were replaced after their sequences were reported as free.

| Step of a write | Kills | Step of a takeover | Kills |
|---|---|---|---|
| The blob of a post in two calls | 1,462 | `PromiseRound` | 800 |
| `Prepare` | 1,151 | A candidate's `StoreBlob` | 358 |
| `ConfirmIntent` | 651 | Its retrieval | 51 |
| `Propose` | 1,056 | Its `ConfirmIntent` | 310 |
| `SubmitCertificate` | 1,139 | Its `Propose` | 273 |
| The read of earlier states | 240 | `AcceptMark` | 546 |

The last request was sent to 0 to 7 validators in 1,374, 1,380, 1,346, 1,418, 1,223, 712, 321 and 263 kills.

Two earlier runs of this size had the same options. The first found the backoff bug. The second passed, but wrongly, as the last section explains.

## Can the checks fail?

Unit tests give each check a record with its fault. These faults were also put into the real programs, for 150 kills each, before the bugs above were fixed:

| Fault | Violations that the unchanged build did not have |
|---|---|
| A takeover ignores all intents | 25 rival signatures, and 1 accused app |
| A takeover never drops an intent | 1 call without progress |
| A post without a sequence is never a retry | 164 doubled blocks |
| No `Conflict` for other content | 47 wrong headers |
| A block is posted without its first byte | All 8 chains unreadable |

The bugs themselves failed the other three checks: dropped blocks, taken sequences, and states of failed calls.
A writer that sends no mark was also tried, and is inconclusive: the harness takes the mark as the end of a takeover, so it misread that run.

## Wrong guesses and limits

- A timeout of 5 s failed calls without a bug. If a killed writer had the only copy of a certificate, a call that must read that state waits
  for the validators to complete it, which took about 5 s. The runs therefore use the default timeout.
- With `restarted`, the check first allowed no timeout, and two calls in 800 kills failed while they waited for such a certificate. More than f validators are
  down every few seconds there, which P4 does not cover. Those runs now count timeouts, and still require each block to be certified within 2 minutes.
- The check first accepted every `PendingUnrecoverable` of a lowered `fast_quorum` under any fault. That hid one call at n = 5, with a wipe, which waited although all validators answered.
  It matches [a bug](bugs/adopted-intent-blocks-takeover.md) that the simulation had just found. A run with short wipes now allows no wait. Runs with pauses or liars still accept any such wait of those apps.
- An app without sequences has at most one of its equal blocks pending. With two, `equal_sequence` cannot tell it which one was certified.
- A call that is still open in an old writer may take a new round, and fill a sequence that `synchronize` has reported as free. The two calls overlap, so this is no violation.
- Not covered: a retention, lost blobs, chains of over 1,024 states, wrong clocks, and the gateway.

## After the rewrite of the request path

On 97f7378, `--kills 80` with `none`, `restarted` and `wiped` at n = 4, and with `lying-and-wiped` at n = 7, had 333 kills and no violation.

A second harness aimed at S2. 64 apps posted through a gateway to three of four validators, so every certificate needed each vote, and a preloaded library changed their disk calls.
Writes were delayed by up to 150 ms before SIGKILL or SIGTERM, or were cut in half with `ENOSPC`. Syncs hung for 5 s, or failed with `EIO` and lost their write.
After each fault all three were stopped, and two restarted beside the fourth, so one lost fragment would have failed a read. No block was acknowledged while a sync hung or failed,
all 3,709 acknowledged blocks were read back, and no head was older than its app's last block.

With the intent cache and the index's expiry filter, 80 apps then posted through a proxy that split and cut connections at random bytes, with a retention of 60 s. All 28,351 acknowledged blocks were read back.
Without cuts and with one validator down, the slowest of 12,978 posts took 0.3 s, so no reply waited for a timeout. Across four kills of all running validators, 720 blocks were read in the last 12 s of their retention.
