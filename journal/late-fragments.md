# Repair of fragments that are only late

## Problem

On 100 machines, 3,000 apps with a client each offered about four times what the network carried, for 40 s. The validators received 11.5 GB from their peers and 38.9 GB from clients.
T12 allows 1%. A run of 15 s with 2,000 apps had about 1%.

| Counter, summed over the validators | Value |
|---|---|
| Certificates checked by one validator (median) | 20,493 |
| Certificates fetched from peers | 39,853 |
| Fragments repaired | 13,362, or 0.7% of all |
| Blobs decoded for that | 11,487 |
| Repair batches that stalled | 3,606 |
| Completions | 845 |

**Most of the traffic was repair.** A blob that one validator of 100 lacks costs `k` fragments, so the decoded blobs are at least 6 GB, and more with hedged requests.
The run also contained the [passes](background-work.md) that begin 40 s after a start, on all validators at once. Their app summaries alone are at least 2.3 GB by calculation.
No counter separates the two. Our first guess, the completion of writes that timed out, explains little.

## Reproduction

A FIFO queue does not reproduce it, in the simulation or with real sockets: every connection is equally late, and nothing is repaired. It needs a link that drops packets.
A few connections then lag by several retransmission timeouts. Their validators fetch the certificate from a peer after 3 s, and repair the fragment that is still on its way.

The simulation's `Bottleneck` is one link for all hosts. A frame that finds its buffer full is sent again after 0.2 to 2 s. It resets no connection.

## Cause

The write lag extends the grace periods for this case, and it stayed near zero.

1. **It did not see the upload of a `post_block`.** It measured from the state's timestamp and from the vote, and both follow the upload, which is the slow step.
2. **Each app's extension decayed with that app's silence.** Apps that [back off](separate-clients.md) write 5 to 30 s apart, so the median had decayed although the overload went on.

The age of a write now starts at its upload, and the extension decays from the last submission of any app. Its limit is still 30 s, it still needs most of the writing apps,
and a validator that restores its inventory still ignores it for repair.

## Options

Simulated time, one run each. Apps offer a block a second with a timeout of 5 s. The cells are the certified blocks, and the peers' bytes in percent of the clients'.

| Validators, apps, blocks a second that the link carries, duration | 22, 150, 25, 40 s | 31, 200, 20, 50 s | 49, 240, 25, 45 s | The same, with the passes after a start |
|---|---|---|---|---|
| Before | 583, 6.4% | 206, 23% | 519, 9.6% | 141, 89% |
| The age starts at the upload | 588, 3.7% | 288, 9.6% | | |
| The decay starts at the last submission | 591, 5.3% | 245, 16% | | |
| **Both** | 608, 1.7% | 362, 3.2% | 551, 4.4% | 357, 29% |
| A grace period of 8 s instead of 2 s for a fragment | 640, 1.0% | 258, 11% | | |
| Both, and that grace period | 630, 1.3% | 328, 1.2% | 537, 1.5% | 383, 23% |
| Hedging only after 2 s | 617, 3.2% | | | |
| A batch stalls after 4 s instead of 1 s | 630, 2.8% | | | |
| A constant extension of 30 s, as a bound | 630, 0.04% | 324, 0.06% | | |

- **The longer grace period was rejected.** It delays every repair beside writes, and broke the limit of `apps_with_a_slow_clock_do_not_delay_the_completion_of_another`.
- Later hedges and stalls would let slow validators delay a rebuild.

`peers_add_little_traffic_while_separate_clients_overload_a_lossy_link` measures seconds 40 to 60 with 10 validators: 9.4% before, and 0.25% now.

## Real sockets show no gain

16 validators and 400 apps ran for 30 s in a network namespace, with `tc tbf` at 200 Mbit/s and a buffer of 1 MB on its loopback. The link carries about 2,900 blocks in that time.
The machine's load average was 90 to 150. Each pair is one run: the certified blocks, and the peers' bytes for each certified byte.

| Congestion control | Before | Both changes | Both, and the 8 s | Constant extension |
|---|---|---|---|---|
| CUBIC | 1,267, 1.43; 1,173, 1.79; 1,753, 0.09 | 1,187, 2.22; 2,056, 0.09 | 1,313, 1.60; 1,408, 0.84 | 1,607, 0.05 |
| BBR | 561, 2.05 | | 594, 1.70 | |

**The runs differ more than the versions do.** In the bad ones, repair began long before 30 s, so the write lag was low, and many fragments were still missing after 8 s.
We infer that their connections had timed out. Such fragments need repair sooner or later, and one in each 30 blocks already costs 1% of the ingest. The change was not run on separate machines.

**BBR collapses where CUBIC does not.** With BBR, at most 31 blocks were certified in each 5 s after the first 10 s. With CUBIC it was 64 to 430. BBR does not slow down on loss, which is our guess at the cause.
Sockets select BBR at any distance, although it only [helps](tcp-idle-restart.md) from a round trip of 10 ms. CUBIC for near peers is the next thing to try, and its effect on the nominal latency is unknown.
The experiment forced it with `ip route replace ... congctl lock cubic`.

## What remains

- T12 is missed in an overload that drops packets: for the first 20 to 30 s in the simulation, and throughout most runs with real sockets.
- When all validators start together, their passes cost `n` squared times the apps, and are not paced by congestion in the network.
- The dip at the start is unchanged.
- **A backoff outlasts the overload.** It grows to 16 timeouts, and nothing ends the wait early. On the 100 machines, a third of 30 other apps still failed 18 s after an overload of 60 s.
  In `known_issue_separate_clients_resume_within_two_timeouts_after_an_overload`, 30 of 150 did, until [a later change](last-tuning.md#the-backoff-after-an-overload). A lower cap was not built: the probes would then grow with the number of apps, and each is a request to every validator.
