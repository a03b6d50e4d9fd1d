# A stale round hid a writer of an earlier release

Found by an independent test of rounds and intents. One case is open.

**Symptom.** An app ran a writer with rounds, then the previous release for 69 states, and lost its log while one slow validator had a header. The upgraded successor
signed an ordinary rival, and the honest app got an equivocation finding.

**Cause.** The successor inherited "every header has an intent" from the last round, although the chain had since advanced without intents.

**Fix.** A validator keeps the intent at its head's sequence. If the head or a lock has no intent in a quorum's promises, the log's signs of a loss decide on
replacements too, and the new round announces the result to later writers.

**Cost.** One more stored intent for each app. A recovery does not restore it, so a lost log after several lost disks can cause 64 needless replacements.

**Open.** The downgraded writer's first header is on silent validators only, and it has certified no new state. The other validators then store what they would store
had it never run, so the successor signs an ordinary rival. Replacements after every lost log would avoid that, and bring back
[their cost](replacements-are-not-pipelined.md) for every app.

| Considered, not built | Why not |
|---|---|
| Only the first header after a lost log is a replacement | If it equals the lost one, the next header is the rival. Every failover would also risk [the blocks of replacements](replacement-intent-blocks-earlier-writer.md) |
| A validator with a round refuses headers without intents | No downgraded writer could post, and both signatures would still exist |

**Tests.** `a_head_without_an_intent_shows_a_writer_of_an_earlier_release`, `known_issue_the_first_header_of_a_downgraded_writer_gets_a_rival`.
