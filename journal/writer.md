# A writer without a disk

## The problem

At `3396b40` a write had two modes and three failover mechanisms: a write-ahead log, denials with fences, and rounds with intents.
The log could be stale without a sign, which caused four known wrong answers. One needed no fault and no option: after a failback, an equal block
without a sequence was taken for the retry of a logged one, and the post exited with 0. A block also took four requests and three
signature checks at each validator, and 100 validators with 300 apps no longer fitted 32 cores.

## The options

| Option | Result |
|---|---|
| Keep the log, and add a field that detects a failback | Rejected. A snapshot rollback leaves no sign that any field could hold |
| Send the intent with the fragment, sign at q answers, and drop a candidate after a timeout | Refuted by a model. A successor that hears of one holder cannot tell an unsigned header beside f silent validators from a signed one beside f liars and f slow validators |
| Always confirm: three round trips | Safe and live, but it keeps four requests |
| Sign at `fast_quorum` answers, otherwise confirm | Chosen. An unconfirmed intent that `n - fast_quorum + f + 1` promises lack was never signed. See [takeover-model.md](takeover-model.md) and [cheap-intents.md](cheap-intents.md) |

## Decisions beyond the reviewed design

**Stored intents and replacements keep their bytes.** The old `Option<Denials>` became an enum whose first two tags are the old ones.
So a stored intent is a confirmed one with a valid signature, and needs no migration.

**An app's first mark always covers 128 sequences.** The design had it inherit `replacement_end` from the last old round. A review showed that a new round
overwrites that one, so a crash before the mark lost it. Replacements now cost nothing, so the larger range is free. Its price is that an app's first 128
headers can be in no equivocation proof. A dishonest app could avoid those proofs anyway, by always signing replacements. It also makes any test of
"no false accusation" on a short chain vacuous, so the writer's tests start with a mark whose range is empty.

**After a mark, a lock is a candidate only if more than f validators report it.** The design made every lock in the replacement range a candidate. Then an unseen
lock took a sequence that `synchronize` had reported as free, which was a known issue. Now such a header is ignored once q promises lack it. In between,
the takeover waits, or finishes it if the app posts the same bytes. No rival could have got its votes in that case either.

**New intents wait for the mark whenever the sequence is in the replacement range,** not only when the range was just raised. A range that was
inherited from a mark on a minority is otherwise unknown to the next writer, which would sign an ordinary rival of a dropped header's child.

**A takeover asks before it downloads.** It sends `StoreBlob` without fragments, and retrieves the blob only if the holders are no quorum. A failover after an
acknowledged write so transfers no block. The refusals are also the evidence that a blob is lost. `post_state` does the same, which removed the blob cache,
the budget for waiting states, and the gateway's eviction task. A retrieved blob is held only until its fragments are queued, so a budget of one blob cannot deadlock.

**A writer forgets its window when its last call ends.** The alternative, to keep the entries for a retry, needed unloading and reloading in the gateway. The price
is a round and a `StoreBlob` after every timeout of a lone call.

**A call that finds its writer preempted takes one round.** Only the calls during which a quorum accepted the writer's round fail. Otherwise every return to a gateway
would fail once. Each call causes at most one successful round, so two writers cannot preempt each other for ever.

**Round numbers start at the clock.** It is only a guess at a number above the others, and saves the round trip that used to read the current round.

## Wrong guesses

- **A signed first attempt belongs to its writer.** The first version answered a retry without a sequence from any header that this writer had signed. A test of a failback to a
  primary that had kept running dropped an equal block: the standby had already returned that state. A retry now takes a round first, and counts as certain only if no other
  writer's mark or state has appeared.
- **`post_state` never needs to look at its blob.** With a blob that was lost beyond the fault model, it signed a header that nobody could finish. It now has a quorum promise
  any blob above 10 s of age again. That check first ran before the window, one call at a time, which would have limited a backlog to one state for each round trip.
- **Wait for a validator whose response time is unknown.** After an outage, the first window then waited a round trip for two silent validators. Flow control took the longer
  write for congestion, and at a round trip of 1.5 s refused 40 of the 100 writes that began 20 s after the outage. A writer now waits only for validators that have answered in time.
- **A writer that holds a round knows its chain.** An independent test of killed writers found four wrong answers of a writer that had not yet learned of its successor.
  `SequenceRequired` named a next sequence that was taken, or an older equal state than the latest, or came for a call whose own block the successor had finished.
  `SequenceGap` came for the true next sequence while the window had no quorum. Each of these answers now needs a quorum's acceptance of a request that was sent after the call arrived,
  and a call whose header was sent gets `Preempted`. The tests are in `stale_writers.rs`.
- **A signed header may be signed again at any time.** The model showed a writer that returned after a whole retention, and certified a header that its successor had dropped as lost.
  A writer now abandons a block or a takeover after half of the retention, and takes a new round.
- **The first mark can replace a stored fence.** It cannot: the model certified a denied header at a sequence that had been reported as free. A fence stays for good, and costs nothing.
- **A call that finds its writer preempted may always take over at once.** A writer that posted without a pause then starved every other one for over 30 s.
  It now backs off if its own round was accepted within the last four round trips. That backoff first followed one latency sample without a cap, so one slow quorum
  silenced a writer for up to 50 s. It is now at most an eighth of the timeout.
- **Any verified head ends a request.** A liar could then restart a takeover with each of an app's old certificates. Only requests for a header accept one.

## What it gained

`8230193`, which has the new writer and no other speed work, ran in turn with `3396b40`: 100 validators and 300 apps on 32 EPYC cores without IFMA. The host delayed the first pair.

| | `3396b40` | `8230193` |
|---|---|---|
| 20 s: p99, ms | 5,792, 441, 383 | 125, 119, 112 |
| Validator CPU, us a block | 1,119, 826, 839 | 666, 673, 659 |
| Writer CPU, ms a block | 22.2, 20.8, 20.7 | 16.2, 16.5, 16.0 |
| 60 s: failed, of 18,000 | 10,051, 3,251, 1,484 | 987, 0, 1 |

So the writer alone did not hold 60 s. The rest came from [the passes after a start](background-work.md) and [the validator's signatures](request-path.md).

The wait for a fast quorum lasted at least 25 ms. On a local network with a few slow validators that costs latency: 24 ms in one scripted case, where a confirmation at once took 12.
The value was chosen for validators that sync every 32 ms. [writer-cost.md](writer-cost.md#the-wait-for-the-fast-quorum) replaces it.

## Size

The aim was half of the 6,580 lines. The writer has about 5,400, a miss. Of those, 190 read the logs of earlier releases, and 370 are the old flow control.
Its files import each other in no circle. `chain.rs`, `history.rs`, `calls.rs` and `collector.rs` have no I/O, and every request is an `Exchange`,
which encodes it once and takes the replies from one queue.
