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
