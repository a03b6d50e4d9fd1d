# A distant validator never reached a certificate in its comparisons

An independent test of the core found it. At a round trip of 0.75 s, a validator that missed ten writes denied nine of them after 240 s, and was `ready` with no backlog.
With a new disk it never became `ready`.

**Cause.** An exchange takes one round trip for each level of the tree of time buckets. After 5 s it discarded its position, and the next one began at the root.

**Fix.** A periodic exchange keeps its remaining buckets, and the next one with that peer resumes them. A full exchange must show that nothing was missing at its start, so
it does not resume. It gets 160 s. A slow peer holds no full comparison up, because further exchanges start beside it.

**Cost.** Up to 224 summaries for each peer. A slow peer can delay the end of another peer's undecided blobs by 160 s, since those are compared in turn.

**Test.** `a_distant_validator_finds_the_certificates_that_it_lacks`, at a round trip of 2 s.
