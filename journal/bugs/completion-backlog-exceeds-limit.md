# A backlog of completions exceeded the limit of overdue votes

**Found by** reading. In the simulation, with validators 2 s apart, an app that abandoned two uploads a second had 497 overdue votes after 900 s. A recovering peer waits for all of them.

**Cause.** A vote counted toward the limit of 128 only for 200 s, because a liar can repeat old uploads and keep them open.

**Fix.** A vote that was recent when it became overdue also counts for as long as it waits for its turn or for a quorum. Any other result of a poll ends that, so a liar cannot prolong it. The same run now ends with 118.

**Cost.** An outage no longer admits another 128 uploads of an app every 200 s. After a restart, the votes older than that do not count.

**Test.** `a_backlog_of_slow_completions_stays_within_the_limit_of_overdue_votes`.
