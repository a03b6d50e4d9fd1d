# Model checking writes and takeovers

## The problem

The writer without a log was designed with a model that had its own copy of the rules. That model had no lost blobs, `Restart` locks, late promises or upgrade.
The product then deviated from it: locks became candidates, a dropped header can wait for its block, new intents wait for the mark only among replacements, and a recovered intent is omitted in the background.
None of that had been checked.

## The model

`crates/certda-core/tests/model_check/takeover` runs the product's `AppState` and `Promises`, and compiles the writer's `chain.rs` into the test. A copy of that state machine would have missed the first counterexample below.
The model supplies what surrounds them: the counting of answers, the fragments, the recovery and the omission of intents. It has no time and no signatures. Several liars give the same promise, and a liar's catch-up answer has one message.

| Property | Meaning |
|---|---|
| No fork | All certified headers lie on one chain |
| No equivocation | No two ordinary headers have one predecessor |
| No signed rivals | The same in any domain, unless a blob was lost. The previous property is vacuous for an app's first 128 states |
| Free sequence | After a quorum has a mark, only blocks posted to that writer or a later one are certified |
| No dropped block | A new writer continues after every certified header, hidden or not |
| No split locks | The correct validators can certify another block, if the app has every earlier one |
| No wait | A new writer needs no earlier block, while at most `fast_quorum` - q validators are silent |

The last three run a new `Chain` to its end from every state, against each set of validators that should suffice. They excuse two waits: validators that have locked a lost or dropped header leave no quorum,
or a liar or a second recovery keeps a recovered validator from omitting an intent.

Three things keep the search small. Validator and writer states are numbered, and each transition is computed once. Validators get their indexes anew in each takeover, so they stay interchangeable.
Promises that lead to the same decisions are one state, unless more can arrive.

## Counterexamples

**A late promise dropped a signed header. Fixed.** With n = 4 and a `fast_quorum` of 3, a validator answered `MissingFragment`, accepted the earlier writer's `Prepare`, and then promised. Its old answer now counted, the blob seemed lost,
and the header was certified at a sequence reported as free. `Chain` now asks again if later promises complete the evidence. Ignoring late promisers instead would fail for ever whenever a lock's holder answers first.

**The first mark lifted a fence. Fixed.** A header that an earlier release had denied could then be completed at a sequence that both releases had reported as free. A fence now stays.

**A blob could be neither retrieved nor lost. Fixed.** The simulation found this first, because the model had no scenario with n = 5, a lowered `fast_quorum` and a wipe. Loss needed q validators with neither a lock nor a fragment,
but a retrieval already fails if 2f + 1 lack theirs. Now q promises without a lock show that no certificate exists, and 2f + 1 missing fragments show that no quorum stores the blob.
A first attempt required those 2f + 1 to have no lock. The model refuted it with one lock and two leftover fragments.

**An earlier release's unseen lock took a free sequence. [Fixed](bugs/unseen-lock-after-upgrade.md).** The model has no time, so it treats that release's headers at sequence 0 as older than the vote window.

**A writer that is paused for a retention** could sign a dropped header again, or drop a certified one on old promises. The writer now abandons its work after half of the retention. The model has no time, so it only shows that this is needed.

These remain, with tests in `limits.rs`:

- The holders of a dropped header never vote for its replacement. A liar, or a validator that adopts both locks after a wipe, can then block the chain.
- A leftover fragment of an expired blob blocks a takeover beside a silent validator.

Two excused waits have no test. Two validators that recover at nearly the same time can keep each other from omitting an intent. If a replacement's blob is lost too, the two headers' holders can together exceed f.

## Scopes

Unless stated, n is 4, `fast_quorum` is n, and two writers post one state with two possible blocks. "No votes" treats every signed header as certified. No search found a violation.
Beside a liar, a lost blob or a stored replacement is not checked for split locks.

| Default set | States |
|---|---|
| A liar and late promises, with a `fast_quorum` of 3 and 4 | 17,052; 55,065 |
| A liar, and: a new app; two restarts; three wipes | 14,510; 61,958; 84,961 |
| A wipe | 72,032 |
| A liar, three writers, no votes | 161,290 |
| A liar, `post_state`, a chain of 2 across the end of the replacements, no votes | 278,416 |
| A wipe, and: n = 5 with a liar; n = 7 with two liars and `post_state` | 45,714; 55,713 |
| An expiry, and: a restart; a liar | 171,250; 21,818 |
| n = 5, `fast_quorum` 4, and: a wipe; an expiry with leftover fragments | 55,418; 194,165 |
| One writer after an upgrade, 9 searches, and two writers beside a liar | Up to 119,262 in the last |
| Random runs: 10 scenarios of up to four writers and a chain of 2, n = 4, 5 and 7 | 1,000 runs |

| Ignored | States |
|---|---|
| A liar, a chain of 2 | 6,721,689 |
| The same without votes, and: a wipe; across the end of the replacements | 4,035,184; 786,961 |
| A liar, three writers, and: three wipes; two restarts; late promises with a `fast_quorum` of 3 | 3,317,253; 5,387,498; 13,556,591 |
| A liar, four writers, `post_state`, no votes | 2,562,513 |
| A wipe, late promises, and a repeated `Prepare` | 770,784 |
| An expiry, and: three writers of states; late promises; a paused writer (safety and split locks only) | 5,870,202; 268,721; 494,697 |
| n = 5 and 6 with late promises, and a liar, a wipe or an expiry, 9 searches | 90,489 to 8,054,868 |
| n = 7, and: two liars; an expiry | 300,858; 2,658,616 |
| Two writers after an upgrade, 7 searches | Up to 5,049,053 |
| A stored replacement and two restarts | 503,932 |
| Random runs | 30,000 runs, 1,231,123 steps |

n = 6 with a `fast_quorum` of 6, late promises and a wipe did not finish in four minutes, and is left out. A chain of 2 with three writers has only random runs.

## Mutations

`mutations.rs` refutes nine changes to the model's own part: a lower fast quorum or drop threshold, a candidate with a prepared intent, no mark, a recovery without prepared intents, an omission without the peers,
an answer from before a wipe, an ancestor's certificate for its answers, and no replacements.

`scripts/mutations` changes the product. One new patch survived: answers that never expire. The existing test used `Prepare`, whose timestamp the validators check themselves. `confirmations_from_different_vote_windows_do_not_add_up` catches it.
The script also reversed a patch without context onto another line, and now restores the file from the commit.
