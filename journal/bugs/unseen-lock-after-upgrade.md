# An unseen lock of an earlier release took a sequence that was reported as free

**Found by** the model of takeovers. It was limited to the upgrade.

**How it shows.** A writer of an earlier release signed a header without an intent, and at most f validators locked it. The first new writer gets q promises without those
validators, and reports the sequence as free. If the blob is stored, the holders can then complete the header, or a later takeover finishes it because a liar claims the lock too.
The app's post at that sequence gets `Conflict`. Nothing forks, and no acknowledged block is lost.

**Fix.** It has two rules, and needs neither a round trip nor a record.

1. A validator that has promised a round casts no first vote for a header from before that round, unless it has the header's intent. With a mark, this holds below its `replacement_end`.
   The first mark then proves that q validators had no lock, and that the correct ones among them never will. So it needs no confirmation, even if only one validator has it.
2. After a mark, a lock without an intent is never finished by itself, however many validators claim it. The takeover waits until q promises lack it, or the app posts that block again.
   That also holds beside the intent of a replacement which those locks block. The first version chose the intent, and the model showed a chain that no block could continue.

| Option | |
|---|---|
| The first takeover waits for all n promises | One dead validator stops every upgraded or new app. With a timeout, the case remains |
| The mark is the fence, and holders refuse it | A completion between the promises and the mark can lock two of four correct validators, which no later writer can finish |
| Refuse ordinary headers below `replacement_end`, whatever their time | Misses stored replacements, and refuses every client that signs without intents after a first takeover |
| Any intent for the header lifts rule 1 | Refuted by the model: the app posts equal bytes, that prepared intent lets a second validator lock the old signature, and the next takeover drops the intent and waits |

**What it assumes.** "Before that round" compares the header's timestamp with the round's number, which is its writer's time. Present writers sign only replacements there, perhaps on a lagging clock, so a replacement must be
older by a vote window. The upgrade's wait for `ready` takes that long, and the first new writer needs a correct clock.

**What it costs.** Two cases wait that did not:

- A liar claims the header beside f correct holders, or a wiped validator adopts it. The replacement would need that validator's vote anyway, so the only other way to continue is the wrong answer. The error names the block, which the app can post again.
- The first takeover stops after its promises, while an earlier release's certificate is hidden and one of its signers is silent. That state stays pending until the next takeover.

**Tests.** `an_unseen_lock_of_an_earlier_release_takes_no_free_sequence`, and `after_a_promise_an_older_header_without_an_intent_gets_no_first_vote`. Every upgrade scenario of the model now checks the free sequence.

## Only for headers from before the upgrade

Rule 1 first held on every network and at all times. A dishonest app could then sign without an intent, hide the certificate, and take a round. No further validator voted for that header,
so after one signer's wipe, or beside a silent liar among the signers, the state stayed pending for good. The simulation met that in about one seed of 500.

The rule now covers only headers whose timestamp precedes the validator's *upgrade time*, which its format mark keeps. `--init` sets it to zero. A directory without one takes its start plus the clock allowance,
which is right because all processes upgrade at once. Until its first full pass ends, it lowers that to the value that f + 1 peers do not exceed. So liars can move it neither way, and it outlasts the replacement of all disks.

| Option | Why not |
|---|---|
| An adopted lock, or the claims of f + 1 validators, lift the rule | One holder of a dropped header and f liars produce both |
| A new signature domain for present writers | A dishonest app signs in the old one |
| A field in the network file | The operator would have to set it, and a wrong value would give the wrong answer again |
| The first start alone, without the peers | Every replaced disk would apply the rule to all earlier headers |

After a forced recovery with fewer than f + 1 intact marks, the recovery counts as the upgrade.

**Tests.** `upgrade_times.rs` in the simulation. The model runs new networks with a zero time, and `an_upgraded_network_needs_its_upgrade_time` refutes a zero time after an upgrade.
