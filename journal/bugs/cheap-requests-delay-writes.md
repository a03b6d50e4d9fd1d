# Floods of cheap requests delayed a gateway's writes by seconds

**Found by** an independent test of the gateway, with default limits.

**Symptoms.** Anonymous clients that repeated `/health`, `/metrics` or a wrong token on open connections delayed an app's writes. The gateway failed its health check, so the proxy disabled it, and it logged a lost quorum.
One app also took every connection with 22,500 requests to `synchronize`, and another app's write then took 8.7 s.

**Causes.** The runtime polls ready tasks in order. A write needs about ten polls, and each waited for up to 16 pipelined requests of every connection. No limit applied, since such a request holds nothing for long.
`synchronize` has no body, so no budget bounded it.

**Fix.** A request waits in a queue of its client address, unless it is the first of its connection or follows a successful write. Each queue starts four requests in one round of the scheduler.
An app may have 256 requests to `synchronize` in progress, and the slowest write beside that flood fell to 1.6 s.

The gateway had four cores of a busy machine, and the table shows the median and the slowest write on a new connection. The first column is a release build, and the second a debug build.

| Flood from up to three addresses | Before | After |
|---|---|---|
| None | 9 ms, 24 ms | 25 ms, 77 ms |
| Pipelined wrong tokens on 1,000 connections | 847 ms, 1,291 ms | 20 ms, 54 ms |
| Pipelined `/health` on 6,000 connections | 2,787 ms, 7,101 ms | 33 ms, 78 ms |
| `/metrics` on 18,000 connections | 603 ms, 4,324 ms | 41 ms, 695 ms |

**Cost.** A read on an open connection takes one more round of the scheduler. An independent test compared release builds with 128 or 256 connections of one address, in three alternating runs on a saturated machine.
No request failed. Reads of blocks and heads, and writes, differed by less than the runs did, which was a factor of 2 to 7. Beside 256 concurrent writes, `/health` had 328 to 1,382 responses a second, against 838 to 3,227 before.

**Still open.** Over 20,000 clients that reconnect after each refusal delayed a write on a new connection by up to 3.4 s, as did floods that saturated HAProxy's two cores.

**Tests.** `pipelined_requests_of_one_address_delay_another_task_by_few_requests` and `one_app_has_at_most_256_synchronizations_in_progress`.
