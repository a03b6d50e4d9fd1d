# A liar denies a lost header, and does not vote for its replacement

**Found by** [the simulation](../simulation-100000-seeds.md).

**Symptom.** An app loses its directory while a header and its fragment are on one of four validators, and another validator denies it and sends invalid votes. Every post gets `NoQuorum`, with 2 of 3 votes.

**Cause.** The liar's denial completes the quorum that lets the app sign a replacement. The lost header's holder never votes for a rival (S3), so the replacement needs the liar's vote.

**Fix.** A writer [stores the blob first](../blob-before-header.md) and [announces the header](../intents.md), so the successor finishes it and needs no denials, even if its holder is silent. A rule by which the holder votes for the
replacement was built and withdrawn, because two states could be certified at one sequence through it.

**Test.** `a_chain_continues_if_a_liar_promises_and_does_not_vote`.
