# Many clients behind one queue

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
