# Reporting whether writes succeed

## Problem

With the storage of 3 of 7 validators failed, writes got 503 while the page said "7 / 7" and `certda status` exited
with 0. Three observers each derived "votes" from `state`, which only describes catch-up. A frozen disk showed nowhere
for 80 s: only a returned error was a problem, and an idle validator does not write. With three clocks wrong, all seven
reported a clock problem, because each had more than `f` disagreeing peers.

## Choice

The validator computes one flag, `accepts_writes`, and the page, the command and the alerts count it. `problem` could not
serve: a clock 20 s ahead needs an operator and still votes. The options below were weighed by reasoning, not built.

| Option | Why not |
|---|---|
| A real test write from the observer | Needs an app key, and stores data |
| Only time the commits | Blind while idle |
| Probe by rewriting the log's last block | Takes the commit lock, and would re-extend a truncated segment before it is noticed |
| Report a slow disk as `problem` | `/ready` would take a working validator out of a Kubernetes service |
| Judge clocks in each observer | The alerts would need the same logic in PromQL |

**Disk.** A separate file gets one block and a sync every second, on the commit threads. The age of a pending commit counts
too, for a fault that only the segment has. The limit of 5 s is a choice: a disk with syncs of 6 s counts as stalled,
although a write with a timeout of 30 s gets through. Slowness is the minimum of three probes, so one spike is no warning.

**Clock.** Peers' times are stored against the monotonic clock, so a step of the own clock shows at once. The reference is the
median, which lies between two correct clocks. Whether a validator refuses depends on the writer: it adopts the time of `f + 1`
refusing validators, so with three of seven 20 s behind, all seven accept. The monitor tries both timestamps.

Checked with `libfaketime` on three of seven validators: in eight settings from -3600 s to +3600 s, mixed ones included,
the exit code of `certda status` equalled that of `certda post`.

**Page.** A silent validator cost each snapshot 3 s, and 3 s more without a quorum, so a warning at 5 s would have flickered.
Queries now continue in the background, and a snapshot waits 0.5 s for each of its two steps. With one of 31
validators paused, a snapshot followed every 2.5 s.

A wrong guess: that the quorum listing of apps fails whenever writes do. A wiped validator answers it, so the page labelled
heads as current with two of four validators caught up. The gateway now decides by the validators' states.

## Parameters of the implementation

A validator syncs one block of the file `probe` every second, so a disk fault shows without traffic.

| Condition | `accepts_writes` | Reported as |
|---|---|---|
| A failed write or a full disk | `false` | `problem` |
| A sync takes more than 5 s | `false` | `problem` |
| Three probes in a row take more than 250 ms | `true` | `warning` |
| The clock is outside the allowance | `false` if writers' timestamps miss its vote window: usually from 5 s behind or 30 s ahead | `problem` |
| An app or peer lost its only connection to the connection limit in the last minute | `true` | `problem` |
| A peer sends requests, and cannot be reached at its address | `true` | `warning` |
| More than f peers answer it and do not reach it, for 40 s with 4 validators or 10 minutes with 100 | `false` | `warning` |
