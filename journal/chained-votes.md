# Chained votes (S14)

## Problem

At `8c8d821` a vote needed a verified certificate for its predecessor. One app got one state a round trip, and a
backlog put a pairing in front of every block, so each block became dearer when the network was busiest.

## Rule

A validator votes for a header up to 128 sequences above its head, if every header in between is a vote of its own that
is still in the vote window and has no rival lock. The code is `certda-core`: `voting_rule.rs`, `locks.rs`.

A certificate at sequence `s` has at least `k` correct signers. For each ancestor, either one of them verified a certificate
that covers it, or all of them voted for it. In the second case those `k` votes leave no quorum for a rival, and `k`
fragments are stored. So the ancestor is final and retrievable, with or without a certificate of its own. The signers keep its
header (`UnresolvedVotes::ancestors`), and complete it from the top down: a voter needs only the certificate of the successor.

## Where this departs from the first design, and why

**No renewal of the ancestors' promises.** Renewing up to 127 promises with each vote would multiply the log. Its purpose is that an app
cannot make an expired blob final. Requiring each ancestor's signature to be in the vote window gives the same result, with the slack that
S4 already has. A writer signs all headers in flight again within that window anyway.

**No flag for discarded locks.** A flag in a catch-up answer cannot be verified, so one liar could stop a recovering validator from
voting for any app. Instead a sequence holds at most three binding locks, and three signed headers are their own proof that one may have
been discarded. A validator abstains at such a *saturated* sequence, and reports all three, until a certificate covers it.
Locks are adopted without regard to whether their ancestors are known, so descendants of a discarded lock are kept.

**Only siblings are rivals.** A lock with another predecessor diverges from the voted chain at some lower sequence. At or below the head,
its branch has ended. Above the head, a certificate for it would have made the full pass return its ancestor there, which is a sibling.
This keeps the descendants of a replaced header from blocking the new chain.

**A proposal waits for its predecessor, for up to 1 s.** With a full pipeline, a validator that missed one header would otherwise never
vote for that app again: each proposal arrives before the certificate of its predecessor exists.

**The validator's window is twice the writer's.** The head lags by the submission and by a batch, so equal windows would force early batches.

## What the independent check found

Headers are named by their path: `aa` and `ab` follow `a`. `ca`, `da` and `ea` follow headers that nobody has seen.

**A head between the listing and the merging of a peer's locks could fork.** `aa` has a hidden certificate from V, W and a liar.
V is wiped, and the liar saturates it with `ca`, `da` and `ea`. W is wiped, and the liar gives it `ca` and `da`, so V's answer adds only
`ea`. While W verifies that signature, the certificate of `a` arrives and ends `ca` and `da`. W has one lock that is no sibling, and
votes for `ab`. Now `list_adoptable_locks` returns every lock of a saturated sequence until the validator is saturated too.
The caller must apply the list in one step.

**An answer without a lock is not always an answer without a vote.** After the same two wipes, no correct validator has a lock on
`aa`, which is certified. A reader must count a saturated sequence as a possible vote: `AppState::may_have_voted`.

**A `Restart` lock hid a rollback.** A certificate with the validator's own vote was no sign of loss if the restart had adopted its header,
though only an `Own` or `Loss` lock records a vote. The other forgotten votes then stayed `Restart` locks, which denials override.

**A second replay was not idempotent.** For the log "lock `a`, lock `aa`, certificate `b`" it added `aa` again, and the certificate, no longer new,
did not end it. That lock refused denials at its sequence. Now a repeated head prunes too.
A replay of only a suffix can still add `aaa` without `aa`;
that lock is no sibling of a live header, and ends before its sequence is the next one.
