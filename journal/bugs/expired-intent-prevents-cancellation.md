# Beside an intent whose blob was lost, `synchronize()` cancelled nothing

Found by reading the [cancellation](reposted-block-revives-successor.md).

**Symptom.** The blob of an unfinished header X was lost. A second writer left the intent of its replacement on one validator. `synchronize()` returned X's sequence,
and a later writer with another quorum certified the replacement there. An unsigned intent that had yielded to a lost header could take the sequence too.

**Cause.** A cancellation meant that the earlier intents were unsigned. X may be signed, so the writer sent none, and nothing outranked the intents that it had not seen.

**Fix.** The writer cancels there too, after a quorum has denied the sequence. Validators keep cancelled intents, so each later writer sees them, and collects denials
up to the last one. A signed header thus gets no ordinary rival. Validators and formats are unchanged.

| Option | Why not |
|---|---|
| Repeat the visible intent in the new round | It outranks the hidden replacement, but revives an intent that had yielded, and leaves X's successors |
| Cancel, and raise `replacement_end` in the round | It needs another round before the cancellation, and a writer in one round trip does not pass that field on |
| Cancel, and nothing else | Tried: the second test below then shows an equivocation |

**Cost.** A writer cannot tell which cancelled intents were signed. If it sees any, up to 64 blocks are replacements: four round trips each, without pipelining.

**Tests.** `after_an_expired_intent_a_sequence_reported_as_free_stays_free`, `signed_headers_whose_intents_are_cancelled_get_no_ordinary_rivals` and
`an_intent_that_yields_to_a_lost_header_takes_no_sequence_reported_as_free` fail without the fix.
