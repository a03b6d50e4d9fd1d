# A sent post outlasted the preemption of its predecessors

Found by the promise check, six times in two runs of 10 minutes.

**Symptom.** Four posts were in flight when another gateway took the app over. Three got `preempted` after 25 ms. The fourth waited for 15 s, and then got `outcome_unknown` with a timeout as its cause.

**Cause.** A preemption ended only the calls that had seen validators accept a request of their round, since a later call deserves a round of its own. The fourth post had been sent after the last acceptance.
It then waited for the retries of its predecessors, which an app that stops at `preempted` never sends.

**Fix.** `Calls::fail_calls` gives a preemption to every sent call with a later sequence than a preempted one. That replaces the [same rule for a single call](overloaded-call-is-certified.md).

**Cost.** None. The post could not have succeeded before its predecessors' retries.

**Test.** `a_sent_post_shares_the_preemption_of_its_predecessor`.
