# Apps that withheld states delayed the other apps of a stream

**Found by** an independent test of the design's assumptions. Beside 16 apps that each submitted only the last certificate of a chain, an honest app's events were 4.4 s late.

**Cause.** A read kept its permits while it waited for a state: one of the follower's 8, one of the subscription's 32, and the app's lock. A state in memory needed the first kind too.
A follower of all apps also worked on only 64 apps at once.

**Fix.** A follower has no permits. A read keeps only a permit of its own app, and returns the shared one after 200 ms. A permit for each attempt was not enough, since a silent validator keeps an attempt open for a second.
The states between new heads have their own permits, so a follower that is behind does not delay one that is current. A follower of all apps works on 256 apps, beside those whose read has failed.

**Cost.** A follower that stops reading can hold 32 certificates for each of those apps until its transfer deadline. On a slow network the shared permits limit the rate of reads, and no longer their number.

**Limit.** 256 apps that withhold a state at once fill a follower of all apps until their states are completed or their reads time out. In an independent test of the fix, an honest app's events were then 4.4 s late in the simulation,
and 1.5 s on processes beside 300 apps, against 0.13 s beside 100. Leaving slow reads out of the limit was not tried: it would let each anonymous follower hold a read for every app.
`known_issue_hidden_ancestors_of_256_apps_*` shows it.

**Six late states.** In the [check at nominal load](../promise-check-nominal-load.md#the-reports), six apps' last states reached a follower of chosen apps 17 s late, on gateways where a stream of all apps
was slowly reading old states. That stream's eight reads each held its app's lock, for which a read of new states waited. The second test reproduces such a delay. The run's record cannot show that it was this one.

**Tests.** `hidden_ancestors_do_not_delay_the_events_of_another_app`, `a_follower_that_waits_for_an_earlier_state_delays_no_new_state_of_that_app`,
`withheld_states_of_100_apps_delay_no_other_app_and_hold_back_only_their_own_checkpoints`.
