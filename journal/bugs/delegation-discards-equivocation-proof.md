# An app clears its equivocation by delegating (open)

**Found by** reading, when writer keys were built. A delegation discards the stored proof against an earlier key, so only the proofs that auditors have saved remain.

**Why keeping the proof is no fix.** The premises are that a replaced key must cause no finding against its app, or a theft would fail that app's audits for ever, and that a reader trusts no single validator.
These runs give a reader the same answers:

1. The app shows two rivals to the correct V1 only, and then delegates.
2. The app delegates after a theft. The thief then signs two rivals with any timestamps, and the liar V1 reports them.

So a reader could count a replaced key's proof only if f + 1 validators report one, and the app chooses how many see both rivals. That rule would catch only a careless app. It would also accuse for ever every app
whose thief equivocated before the delegation. No state is forked in either run, and the validators' locks stay.

**Review.** An independent review agrees: under the first premise an app can always claim a theft, so a kept proof could be shown, but could not be a finding.

**Test.** `known_issue_an_equivocation_proof_outlasts_a_delegation`.
