# Unreadable headers delayed a challenge beyond its period

**Found by** an independent review of the [fix of `check-pending`](check-pending-omits-a-hidden-header.md), after which one lock suffices for a header's listing while f validators are silent.

**How it showed.** With one of four validators stopped, an app sent 120 headers to one other validator, and submitted a state. `check-pending --submitted` was still running when a challenge period of 60 s ended, and an invalid ancestor settled.

**Cause.** Each of those blocks takes the timeout, eight at a time. The command saved the states that link its evidence to the submission only after all reads.

**Fix.** With `--submitted`, it first reads the pending blocks of that state's chain, and saves the links. It skips the other blocks if a challenge is then ready.

A run without a ready challenge still waited for all of them: by calculation 9 hours with 100 validators, of which 33 are silent. But a certificate has k correct signers. So the command now reads the blocks
that k answering validators have signed before the others, and the first unavailable one of those others ends the run. They count as unread, so the run does not pass.

That rule first counted a validator whose head had reached a header as its signer. An independent test of the fix read that f liars could then raise every header to k with one false head each. Now only locks count.
A certificate with fewer than k answering locks has a correct signer that is silent, or whose head has reached it. That head spreads, and a replay then reads the block.

**What remains.** Liars can claim a lock on a header that one correct validator has, for up to 640 headers. By calculation those take 40 minutes with 100 validators, which is far below a usual retention.
A block whose correct signers are silent may not be tried beside unreadable ones, until those signers answer.

**Tests.** `a_ready_challenge_does_not_wait_for_unreadable_later_blocks` and `unreadable_headers_prolong_a_check_by_one_timeout`. The latter counts the reads that time out, where the earlier known-issue test measured the duration.
`a_claimed_head_adds_no_signer_to_the_pending_headers_below_it` covers the false head.
