# A lost block took the sequence that `synchronize` had reported as free

Found by an independent test of rounds and intents.

**Symptom.** A lost host left the intent for X on one validator. `certda synchronize` printed 1. The next `certda post` had another quorum, certified X at 1, and its own block at 2.

**Cause.** A round that found no intent recorded nothing about that, so a later round could revive one.

**Fix.** After another writer's round, `synchronize()` has a quorum accept an intent whose header follows no head, the no-op of Paxos. It outranks every earlier intent at
that sequence, and later writers discard it. The writer then takes a new round, since a round permits one intent for each sequence.

**Cost.** Two more round trips in a writer's first `synchronize()`.

**Limit.** That overwrote only the next sequence. The intent now [cancels the later ones too](reposted-block-revives-successor.md).

**Test.** `a_sequence_that_synchronize_reports_as_free_stays_free`.
