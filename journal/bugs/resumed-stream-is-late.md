# A resumed stream of all apps was late for many seconds

**Found by** the checks of the promises at nominal load, in which a follower reconnects about once a minute.

**Cause.** The follower read eight apps at a time. For each, the search for the start read single states, and the stream then read the gaps between them: 21 round trips for an app with one state a second.

**Fix.** The follower [has no permits of its own](withheld-states-delay-streams.md). A step of the search among recent states reads up to the next one in memory, which makes 10 round trips.

300 apps each posted about once a second to four validators, and a follower changed gateways three times, after 20 s each. The two versions ran at the same time on an overloaded machine, once, and the newer was a development build.

| Longest lag of a new state in each connection | All apps | 50 chosen apps on the same gateway |
|---|---|---|
| Before | 8.8, 6.7 and 13.3 s | 0.8, 0.3 and 0.6 s |
| After | 3.3, 2.7 and 1.6 s | 0.4, 0.4 and 0.5 s |

**What remains.** An app's new states follow its repeated ones, and a gateway verifies those and the 40 s before them.

**Test.** `a_stream_that_starts_40_states_ago_takes_few_reads`.
