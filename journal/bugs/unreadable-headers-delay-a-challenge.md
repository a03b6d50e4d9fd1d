# Unreadable headers delayed a challenge beyond its period

**Found by** an independent review of the [fix of `check-pending`](check-pending-omits-a-hidden-header.md), after which one lock suffices for a header's listing while f validators are silent.

**How it showed.** With one of four validators stopped, an app sent 120 headers to one other validator, and submitted a state. `check-pending --submitted` was still running when a challenge period of 60 s ended, and an invalid ancestor settled.

**Cause.** Each of those blocks takes the timeout, eight at a time. The command saved the states that link its evidence to the submission only after all reads.

**Fix.** With `--submitted`, it first reads the pending blocks of that state's chain, and saves the links. It skips the other blocks if a challenge is then ready.

**What remains.** A run without a ready challenge still waits for all of them. By calculation that is 8 minutes with 4 validators, and 9 hours with 100, of which 33 are silent. So under this attack an invalid block must be stored for that long to be found. A lower `--timeout` shortens it in proportion. Reading the most widely locked headers first would leave only the 640 that liars can claim too. That was not built.

**Tests.** `a_ready_challenge_does_not_wait_for_unreadable_later_blocks`, and `known_issue_unreadable_headers_*` for what remains.
