# Uploads from an outage kept an app refused after a quorum returned

**Found by** an independent test of recorded histories, on four validator processes. An app posted 10 blobs a second while three were down. After two of them had returned, its writes were refused for 61 s.
Nothing was lost.

**Cause.** The survivor has over 128 overdue votes of the app, and the quorum needs it. The validator that is still down may be the `k`th holder of each, so they count until they are undecided, after 60 s.

**Fix.** A blob vote that is open when an outage ends counts against the limit of 1,024 undecided votes, and no longer against that of 128 overdue ones. An outage is a poll that no quorum answers, which no app can cause.
The vote is polled for and awaited as before.

**Cost.** After each outage, an abandoning app can have 128 more open votes, up to 1,024.

These were rejected by reasoning:

| Option | Why not |
|---|---|
| Count a vote against the limit of 1,024 undecided ones once a quorum has shown fewer than `k` holders | A silent liar looks the same. Each abandoning app could then keep eight times as many votes open, which are polled in full and delay recovering peers |
| Start the 60 s at the vote | After an outage, holders that return a little later than the quorum would be given up at once, and recovering peers would not wait for their blobs |
| Settle the votes | A hidden certificate may hold them |

**Test.** `uploads_from_an_outage_do_not_delay_writes_after_a_quorum_returns`.
