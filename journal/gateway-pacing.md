# One gateway, many quotas

## Problem

One app of a gateway, posting above its quota, delayed all the others (P4). [Review 3](independent-reviews.md#review-3) found it.

The apps of a gateway share one connection to each validator. A validator keeps a proposal that is over
quota for up to 500 ms in that connection's frame budget, and charges refusals to the connection.

## Measurements

Seven validators and one gateway with three apps, a development build, data on tmpfs, on a shared machine.
One app posts blobs from many threads for 12 s, and another posts 512 KiB twice a second. One run each; the
figures are the second app's latencies once the first has used its burst.

| The busy app | Without pacing | With pacing |
|---|---|---|
| 200 threads, 1 KiB blobs | 600 to 880 ms | 16 to 55 ms |
| 100 threads, 512 KiB blobs | 1,180 to 1,780 ms | 7 to 16 ms |

The machine's load average was about 220 without pacing and about 40 with it. An earlier run without pacing,
on disk, gave the same plateaus: 580 to 900 ms, and 1,250 to 1,420 ms. A run with pacing on the shared, busy
disk gave 530 to 3,350 ms in the second row, which is why the data moved to tmpfs.

## Options

| Option | Verdict |
|---|---|
| A connection for each app | 30,000 descriptors at nominal load. Not built |
| Validators charge the app and keep reading | The frames of one app still fill the connection's buffers, in order. Not built |
| Pace in the gateway at 100% of the quota | Retries and repair are charged only at the validators, so at equal rates their deficit never drains. Not built |
| Pace at 90%, with 3/4 of the burst, if there are several apps | Chosen. It costs a saturating app a tenth of its quota |

Debt that the gateway cannot see, such as that of an invalid encoding, can still delay the connection. A
program that shares one `Client` between writers has to pace them itself.
