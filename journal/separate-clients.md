# Many clients behind one queue

[Queue reports](queue-reports.md) have replaced the backoff that is described here.

## Problem

On [100 machines](where-the-time-goes.md#at-the-limits) the goodput fell to a tenth when the queue was in the network. The [congestion window](writer-window.md#one-congestion-window-for-each-client)
did not end that for apps with a `Client` each. Its minimum is one upload, and one upload of every app can be a queue longer than the timeout. Every write then pays for its bytes and times out.

## Options

The figures of this table are from a model of one FIFO queue, with 40 to 600 clients, or from the tests below.

| Option | Result |
|---|---|
| A window below one upload, kept by a pause after each | Not built. The pause is several seconds, so each upload would act on a sample that is older than the queue |
| **A request without a fragment before each upload, with a random backoff** | Chosen. Its answer is fresh, costs few bytes, and does not depend on the blob's size |
| Probing ends after one fast upload | 0 to 56% at ten times the capacity. We infer that the first apps of each burst are fast, stop probing, and fill the queue |
| A probe is slow above the base latency plus a tenth or a twentieth of the timeout | It converges sooner in the model. But validators that are merely slow would stop every app with a short timeout |
| A probe ends with the call's start deadline | At a round trip of 4 s no probe finished, so the app never wrote again |
| Every slow upload starts the probing | After an outage, an app at a round trip of 1.5 s no longer drained its backlog in time. Now more than `f` timely answers show that it was no queue |

## Results

Scripted validators in virtual time, with 150 clients behind one link for 20 blocks a second. The cells are the goodput in percent of the capacity, for one call and two calls.
Before, it is counted from second 20 to 60, and now from 30 to 70. Blocks finish in bursts, so a cell can exceed 100.

| Offered | Timeout | Before | Now |
|---|---|---|---|
| 2x | 5 s | 13, 0 | 103, 101 |
| 4x | 5 s | 21, 0 | 101, - |
| 10x | 5 s | 0, 0 | 100, 92 |
| 2x | 10 s | 0, 57 | 101, 102 |
| 10x | 10 s | 0, 5 | 103, 97 |

The first 10 to 30 s certify little, since the first uploads have no signal. With the default timeout of 30 s, this queue did not collapse before either.

Processes in a network namespace, with 80 Mbit/s on its loopback (`tc tbf`): 7 validators, and 300 apps that offer 600 blocks of 45 KiB a second for 50 s, with a timeout of 5 s.
The link carries about 4,100 blocks in that time, and 2.5 bytes are received for each certified one without waste. The machine's load average was 250, and each figure is one run.

| The link's buffer | Before: certified, bytes received | With probes, before the rule on timely answers | Final |
|---|---|---|---|
| 64 MB, or 6 s | 231, 21.6 | 2,183, 3.5 and 1,006, 4.6 | 1,158, 4.4 |
| 2 MB, or 0.2 s | 826, 11.4 | 1,012, 8.0 and 2,683, 3.3 | 995, 8.6 |

**So real sockets stay well below the capacity in the first 50 s, and the runs differ by a factor of two.** A queue that drops packets delays each connection differently, which the model lacks. Longer runs, and separate machines, were not tried.

## On separate machines

Questions that one machine cannot answer, since its queue is never in the network: does the probe end the collapse, and what limits 3,000 apps when the load hosts do not?

25 validators of 2 cores took blocks of 128 KiB, which gives each the load of 100 validators with 512 KiB. The apps ran on 15 machines of 4 cores, with a client each and a timeout of 5 s.
Data was in memory, since the virtual disks stalled for seconds in the first run. Each row is one run of 40 s, and the machines differ between the groups. The capacity was about 1,500 in the first group and 2,000 in the last.

| Machines | Writer and validator | Offered | Certified a second, after 10 s | Timed out | Probe and upload, ms |
|---|---|---|---|---|---|
| 1 | Unchanged: a status request, fast within an eighth of the timeout | 3,000 | About 350 | 42,725 | Not logged |
| 2, no IFMA | A ping, fast within a 32nd; probing starts at a standing queue | 3,000 | About 10 | 51,008 | 240 and 1,900 |
| 3 | The same, and the runtime's global queue is served at every second task | 3,000 | 1,500 | 10,075 | 200 and 1,100 |
| 3 | The same, fast within a 96th | 3,000 | 1,590 | 0 | 105 and 570 |
| 3 | The limit follows the uploads | 3,000 | 1,520 | 676 | 155 and 1,000 |
| 3 | The same, and a fast probe takes a quarter off the backoff instead of half | 3,000 | 1,580 | 372 | 125 and 820 |
| 3 | The limit follows the uploads | 18,000 | 1,550, after five dead seconds | 28,587 | 140 and 980 |
| 3 | The same, two calls | 3,000 | 790 | 12,397 | Not examined |

**The probe had not ended the collapse, and the queue was not in the network.** With enough load hosts it is in the validators' run queues, which a probe passes once and a step of a write several times.
So the probes held the queue at a length at which every write timed out. An app then needs a takeover, five more round trips, before its next block.

- **A third of the validators answering in time prevented all probing.** That rule is meant for outages, but overloaded validators differ in speed too. Two slow uploads in a row now start the probes anyway.
  Deleting the rule failed two simulations of a backlog after an outage. Starting at the first slow upload cost a distant app a round trip.
- **A status request cost a validator a third of a block.** A ping is answered where it is read. Sending it to a sample of the validators was not built: slow liars in the sample would stop an honest app.
- **tokio's multi-threaded runtime was unfair to the group commit.** A backlog of connections overflows into the global queue, which a busy worker seldom serves, and a finished commit wakes its task through that queue.
  On one machine, with two workers, serving it first raised the certified blocks from 30,326 to 40,027, and lowered the timeouts from 4,872 to 517. One worker had 44,321 and none.
- **A fixed low limit was best here, and is unsafe.** After an outage the quorum can be 100 ms more distant, and every probe would then be slow. So the limit is scaled by how much longer than its probe the last upload took,
  and each slow probe relaxes it. The final code aims at uploads of a twelfth of the timeout instead of an eighth, and takes a third off the backoff.
- A ping that waits for the next commit was not built. A slow disk would then look like a queue, and stop writes that could finish.

On the third machines, 3,000 apps with shared connections were all certified, with a p50 of 74 ms and a p99 of 292 ms. Separate ones reached 1,820 without a failure, at 82 and 323 ms. Then certda had 0.54 of a validator's two cores, and the tunnel and the hypervisor had 1.0.

### The base latency

Slower machines, without IFMA, still collapsed with that code: about 450 blocks a second after 10 s, and 1,343 in all with two calls. In every run the probes had settled far above their limit, at about the latency of an app's first request.
That request includes the handshakes of a connection storm, and was the least that the app had ever seen, so it passed for the distance. The base is now TCP's minimum round-trip time to the validators that answered, which no queue in a process affects.

| One run each, on further machines; 3,000 offered | Certified a second, in the last 15 s | Below half of that until second | Timed out, of 120,000 |
|---|---|---|---|
| `post_block` | 1,290 | 5 | 0 |
| Two calls | 970 | 19 | 10,629 |
| `post_block`, IFMA disabled | 1,120 | 12 | 2,672 |
| Two calls, IFMA disabled | 740 | 18 | 11,560 |

These machines' capacity was not measured, and the change was not run against its predecessor on them. **The goodput no longer stays low, but it is about 80% of the peak where that is known, and the start is still poor.**
The probes, about 1.6 for each block, take the rest, mostly in the tunnel. At the start every app has sent two uploads before any signal, and the takeovers after their timeouts wait for no probe.
A proxy that ends TCP near the client makes the base too low. Slow probes then relax the limit, by up to a twelfth of the timeout.
