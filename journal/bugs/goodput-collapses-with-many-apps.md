# Goodput falls when thousands of apps overload the validators

**Found by** [load tests](../load-signal.md): with 3,000 apps that start at once, goodput fell from 1,450 to 700 blocks a second.

**Cause.** One part is known. A writer starts a queued upload while half of its timeout is left, whatever the latency. Behind a long queue, that block
ends after its timeout, and the validators' work for it does not count as goodput.

**Open.** One attempt refused an upload with less than three recent latencies left. At five times the capacity it kept 92% of the peak goodput with one call, but only 37 to 52% with
two calls, in a build with other changes too. It also refuses a distant app that causes no overload, and was left out.

**Test.** `known_issue_behind_a_long_queue_a_block_is_certified_in_time_or_refused_unsent`, which is expected to fail. It shows that cause on one writer, and not the collapse.
