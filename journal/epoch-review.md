# An independent review of the epoch code

The reviewer wrote none of this code, and read the rules that no model covers: H8, V3, V4 and V7 of [epochs.md](epochs.md), and the differences in [changing-epochs.md](changing-epochs.md).
It found no way to move a head to a false header, and none to lose certified data. No find needs a change of the wire protocol or of a format.

## Finds

| Find | Cause | Now |
|---|---|---|
| A recovering validator stored a forged header as its last expired state. By reading, f liars and that validator then confirm it, so `get_state` returns a rival of a final header | The claim `Expired` proves a sequence and no header, but the validator kept the whole certificate, and readers count it as a stored one. Votes never use it | Fixed. An old header must be the head, a stored state, or the predecessor of one. The simulation missed it because its forger offers only a state above the head |
| `get_head` returned a liar's copy of the head, with the promise of another epoch | V7 made the epoch part of the promise, and H8 confirms only the subject and the timestamp | Fixed, first by preferring the most common epoch, and then like the next find |
| The same in `get_state`, and by reading in a validator's import. The claim `Head` also lets a validator store a true head with any earlier timestamp | The same | Fixed: [each time lies between two correct validators' copies](old-certificate-times.md) |
| A leaked earlier admin key adds revoked apps without limit | `GetClaim`, a completion, a proof and a catch-up answer each store a discarded grant | Open, in the README. The first three could wait for f + 1 claims. A recovery cannot: one correct peer may be the only one with a lost lock, and a liar can sign locks for an invented app. A bound needs a way to delete an app |

## No fault found

- **f + 1 stored copies move a head.** Every certificate in the log is recent or confirmed, so by induction its header is final. The last expired state was the only exception, and confirms no `Stored` or `Head` claim.
- **Streams and takeovers** take an old head only from f + 1 answers of one epoch.
- **`pending_hash`** serves only the background pass of a validator with no sign of loss. A recovery downloads every state, and a loss discards the hashes. The receiver hashes what it has received and verified.
  A state whose old head was unconfirmed in its 1 s also counts as merged. Anti-entropy then brings that head, and the skipped locks are not binding.
- **The probes** wait for q answers, so f liars can delay one only to the slowest correct validator. A probe that times out in an outage does not raise the backoff, and one that spans its end raises it to about the timeout or doubles it.
  By calculation, liars that are near and ignore `Ping` make probes look slow, since the base is the qth round trip of all connections. Each slow probe doubles the backoff, and widens the limit by a third.
  If the slowest correct validator is 300 ms beyond the base, that takes 2 probes with the default timeout. With a timeout of 5 s it takes 8, and writes are refused for up to about a minute. A test then reproduced the slow probes, and the base is now that of the validators that answered.

## Changed tests

| Record | Verdict |
|---|---|
| [rebuild.md](removed-tests/rebuild.md) | As strict as before, or stricter |
| [typescript-client.md](removed-tests/typescript-client.md) | The same inputs are still rejected. Some patterns are shorter, and the one for a missing unit no longer requires the name `vote_window` |
| [epoch-changes.md](removed-tests/epoch-changes.md) | The ledger is right, and the stranded head is a stated wait. `stale_view` is weaker than it must be: from epoch 2 on it accepts `highest_locked_sequence` in every view, also where no head is unconfirmed. Reads of heads and states are checked as before. It has since been [tightened](removed-tests/simulation.md) |
