# Proxies, limits and mount points

## Problem

An independent test ran the release the way that operators do: behind nginx and HAProxy, in containers, and on other file systems. Each of its finds came from an assumption that holds only on a developer's machine.

| Assumption | Decision | Rejected |
|---|---|---|
| The peer of a connection is the client | `--trusted-proxy`, and the last untrusted entry of `X-Forwarded-For` | Reading `Forwarded` too: a proxy appends to one header and passes the other on, so the client could choose its address |
| A response may take 60 s | A wait ends after 50 s | Refusing `wait=60s`, which was documented |
| Clients close what they open | Errors of Alt-DA's `/get` are headers | Recognizing Go's client by its `User-Agent` |
| The end of the input means that the client has gone | Not after a request that says that it is the last | hyper's `half_close` for all requests: abandoned requests would keep their connections and memory while their retries arrive, which feeds an overload. A keep-alive request that is half-closed is therefore still cancelled, as in nginx and Go |
| A thread can always be started | A runtime takes half of the threads that an attempt could start, and a pool with no thread runs the job on its caller | Reading `RLIMIT_NPROC` and `pids.max`: both count other processes. tokio's `spawn_blocking`, which queues a job for ever if it cannot start a thread |
| The process may use 4 GiB | Three quarters of the control group's limit | Refusing to start below the calculated minimum, which is a worst case that a lightly loaded gateway never reaches. It warns instead |
| `index/` can be removed | It is emptied | |
| `O_DIRECT` works in blocks of 4 KiB | Files are buffered where `statx` reports a larger alignment | A larger block, which the stored format would have to record |

A stalled app needs a series of its own, and there can be 30,000 apps. Exporting the longest-idle ones would fill the list with abandoned apps, and a validator cannot know how often an app means to post.
So the operator names the apps.

The control group's limit is tested only as an input of the calculation.

## Finds of a second test

Each figure is from one run with 4 validators on a busy machine.

| Find | Cause | Fix |
|---|---|---|
| A revoked app that kept posting blobs of 4 MiB raised another app's p50 on its gateway from 9 ms to 1.7 s | The gateway paced it by its old quota, and validators pause a connection for refused bytes. Blocks were unaffected, since their takeover is refused first | After `Revoked`, a writer sends a blob's fragments only on request, until a post succeeds: 21 ms |
| With `GET /health` every 0.4 s on every connection, a write waited until that stopped | Each response protected its connection for another second | Only a successful write does: the longest wait is 0.9 s |
| A rebuild deleted an operator's file from the volume that `index/` linked to | It removed every entry. lsm-tree also deletes each file named `v*` when it opens | A rebuild removes only the tree's entries, and a start moves the other `v*` files |

Unread responses can still hold every connection. Closing them at the limit would cut off honest downloads, so that is a known issue.
