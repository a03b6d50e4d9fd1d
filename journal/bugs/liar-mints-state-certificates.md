# A liar had a pending header certified 80 times a second

**Found by** the review of completion.

**Cause.** A completer chooses the timestamp of a state's votes, each timestamp gives another certificate that all validators store, and
only the first vote is charged to the app. Only the peer's budget bounded the rate.

**Fix.** A peer gets votes for one header at one timestamp a second. A correct completer retries after 2 s at the earliest.

| Rejected option | Why |
|---|---|
| Charge the app | A liar could put an honest app in debt |
| Accept only multiples of 2 s | Voters would refuse the completions of validators that are not upgraded yet |
| One timestamp in 2 s | It was tried, and met the known issue's limit, but only halves the rate. The interval starts after the voter's polls and waits, so it needs a margin below the retry delay, or a correct retry can be refused |

**Not covered.** The limit is for each header and peer, so many pending headers still let a liar use its whole budget.

**Test.** `a_peer_gets_votes_for_a_pending_header_at_one_timestamp_a_second` gets 40 votes in 4 s without the fix, and 4 with it.
`known_issue_a_liar_gets_more_votes_for_a_pending_header_than_a_retry_needs` shows what remains.
