# A liar can make the next writer sign a thief's headers (open)

**Found by** the model of takeovers. After a stolen writer key is replaced, one dishonest validator reports confirmed intents that the thief has just signed. Until its mark, the next writer finishes up to 128 of them.

**Why no complete fix exists.** The premises are that a takeover needs only q answers, that no certified header may be dropped, and that the thief signs all that the old writer could.
The writer hears V1, V2 and V3, and only V1 reports the header. These runs then look alike:

1. V0, V1 and the liar V2 voted for the header before the delegation, and its certificate is hidden. V0 is slow.
2. V1 lies, and the thief signed the header after the delegation. V0 is slow.

The first run obliges the writer to finish the header. Waiting for V0 would block the chain whenever f validators are down.

**Not built.** The writer could drop an earlier key's intent that q answers deny, and wait briefly for those. That defeats one liar while nearly all validators answer, but not f liars, and not one beside f slow validators.
`Promises` keeps only the highest intent of a sequence, so the rule also needs the lower ones, and a new model check.

**What bounds it.** The thief could have certified the same headers until the delegation. `synchronize` lists them as `inherited_sequences`, and the runbook runs it at once.

**Review.** An independent review agrees for the present messages, but not that no fix exists. The two runs look alike only because validators answer `Prepare` without a signature.
If a confirmed intent carried q signed answers, the thief could make none after the delegation had reached a quorum, and V1 could prove the first run.
That adds a signature and an aggregate verification to every write on every validator, and changes the stored intents. It was not built.

**Test.** `known_issue_a_thief_is_harmless_before_the_mark`.
