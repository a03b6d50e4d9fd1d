# The gateway: bounded memory, verdicts, and what it costs

All figures are from one 32-core machine that was shared with builds, fuzzers and other networks.

## Memory

A body can be 64 MiB and a client can stall, so a limit on requests bounds nothing useful: 100 requests are
50 MiB or 6 GiB. The gateway counts bytes. These choices rest on argument and on tests, not on measurements of
the alternatives.

- **Writes reserve `Content-Length` before the first byte.** Reserving as bytes arrive lets many large uploads
  each take a part of the budget and all fail. Only chunked bodies grow, by doubling.
- **Three budgets.** With one, anonymous readers starve writers, and an app whose chain is blocked fills it with
  retries. Reads and writes are separate, and each app gets a quarter of the write budget.
- **A read reserves 256 KiB, and grows when a header that matches the blob id gives the size.** It first reserved the
  largest blob, so 16 stalled reads held up all others. Fetching one fragment first would add a round trip to every read, and
  waiting to grow could deadlock. So a read that cannot grow drops its fragments, waits with nothing held, and starts again.
  Reads of a large blob that has some fragments, but fewer than `k`, still hold its size until their timeout.
- **The reservation lives in the response's `Bytes`**, so it ends when the socket has taken the last byte, not
  when the handler returns. That needs vectored writes: otherwise hyper copies the body and frees it at once.
- **Slow clients.** An idle timeout lets one byte every 29 s hold 64 MiB forever, and a total timeout cuts off
  large honest uploads. A deadline that each byte extends, capped at the timeout, handles both.

## Alt-DA status 418

Some rollup nodes skip a commitment for good on 418, so two gateways that disagree fork a chain. A wrong layer
byte or format version looks like an invalid certificate, but depends on a gateway's options and version, so it
is 400. Expiry depends on a clock, so it is 404. Only an unparsable certificate, a bad signature and a proven
invalid encoding are 418.

## Latency

`cargo bench -p certda --bench gateway`, 100 validators, 512 KiB, p50 of 100 alternating calls, in ms:

| Other work | Post: SDK | Gateway | Added | Read: SDK | Gateway | Added |
|---|---|---|---|---|---|---|
| All cores busy | 32.9 | 31.2 | -1.7 | 17.6 | 20.3 | 2.7 |
| All cores busy | 26.9 | 31.2 | 4.3 | 13.4 | 16.0 | 2.6 |
| Not recorded | 13.0 | 14.3 | 1.3 | 8.3 | 9.5 | 1.2 |
| Not recorded | 18.8 | 21.1 | 2.3 | 10.7 | 12.2 | 1.5 |
| Not recorded | 12.5 | 13.5 | 1.0 | 7.1 | 8.5 | 1.4 |
| Two cores | 13.5 | 14.7 | 1.2 | 8.4 | 9.8 | 1.4 |

The expected cost was the copy of the body. It is not: 1 KiB blocks pay as much (0.9 to 2.1 ms in the middle
three runs). The likely cause is the extra wake-ups of idle threads in two processes, which was not isolated.
With no cost for each byte to remove, the body path was left as it is.

## The nominal load

The first runs certified as few as 144 of 6,000 blocks. The suspect was the gateway, where 300 apps share one
connection to each validator. Three observations point elsewhere:

| Run | Certified | p50 / p99 ms | Gateway | Validators |
|---|---|---|---|---|
| Gateway, 16 validators, 10 s | 3,000 of 3,000 | 31 / 218 | 1.9 cores | |
| Gateway, 100 validators, 15 s | 4,299 of 4,500 | 4,428 / 9,781 | 1.7 cores | 25 cores |
| The same, a minute later | 4,500 of 4,500 | 51 / 264 | 2.8 cores | 19 cores |
| `certda bench`, no gateway, right after | 4,500 of 4,500 | 5,714 / 6,975 | | 0.95 ms a block |
| Gateway, 20 s, two cores of other work | 6,000 of 6,000 | 121 / 338 | 3.5 cores | 21 cores |
| The same, after the latency phase | 3,504 of 6,000 | 4,944 / 9,863 | 1.5 cores | 25 cores |

The gateway carries the load when the validators have CPU; the same collapse occurs without a gateway; and in a
collapse the gateway uses less CPU and the validators more. There are two stable modes. A plausible mechanism,
not confirmed here, is that an app that is behind posts back to back, so its predecessor certificate is checked
alone on the vote path instead of in a batch. Every run that followed the latency phase collapsed. That load
starts about 45 s after the validators do, near their full catch-up pass, which may be the trigger.

## The status page

The first version queried statuses and apps concurrently on one task, and showed a quorum round trip of 53 ms
while the first validators showed 6 to 9 ms. Verifying the apps' heads on that task can delay the timing of
the remaining answers, so the two queries now run in sequence.

## The TypeScript verifier

It passed every certificate and file vector on its first run. The protocol page lacked one thing: it referred
to a Rust crate for the units of sizes and durations, which enter the network id. It now lists them.

## Findings of the [reviews](independent-reviews.md)

- **Review 3** (P4). One app of a gateway, posting above its quota, delayed all the others. See [gateway-pacing.md](gateway-pacing.md). *Fix:* The
  gateway paces each app.
- **Review 3** (A crashed gateway finishes its pending proposal). It tried once. If the validators came up later, the state stayed `Pending` until the
  app's next write. *Fix:* It retries while the error is retryable.
- **Review 3** (Readers cannot starve writers). With a descriptor limit below `--max-connections`, idle HTTP connections took every descriptor, and no
  validator could be reconnected. *Fix:* The connection limit follows the descriptor limit.
- **Review 3**. `head` and `states` queued behind 64 MiB blob reservations in one FIFO budget, so 16 stalled reads gave 429 for all. *Fix:* Lookups
  have their own budget.
- **Review 3** (A bound on every queue). An Alt-DA certificate check ran on tokio's blocking pool, and a disconnect freed its reservation while the
  check stayed queued. *Fix:* The job holds the reservation, and runs at background priority. The test needs the new code path, so it was not run
  before the fix.
- **Review 3, finding 1** (from reading). A blob read reserves the network's blob limit, so with the defaults 16 reads of an unavailable blob hold up
  other blob reads until their timeout. The size is known only from the fragments. Findings 1 and 2 are fixed: a read reserves the size in a verified
  header, and its queued jobs hold the reservation. The second has no test of its own.
- **Review 3, finding 2** (from reading). A client that disconnects frees its read's reservation while a queued decode still holds the fragments.
  Checking fragments uses the same queue, which limits how many can accumulate. Findings 1 and 2 are fixed: a read reserves the size in a verified
  header, and its queued jobs hold the reservation. The second has no test of its own.
- **Review 3, finding 3** (from reading). hyper drops a request if the client closes its direction before the handler has taken the body. The client
  then has no result and retries; the documentation no longer promises that such a write goes on. Finding 3 stays.
- **Review 3, finding 5** (from reading). `PendingUnrecoverable` is status 409 and exit code 1 even when its cause is an outage. Finding 5 is status
  503 and exit code 3 when the blob is `Unavailable`.

## Checked by the [reviews](independent-reviews.md)

- **hyper 1.13.** A wrong guess: that the header timeout starts while a large response is still being sent. A 24 MiB download that took longer than
  `--client-timeout` completed. (Review 3)
- **The gateway's reservation.** A read that holds bytes never waits for more, and each restart asks for strictly more, up to the blob limit. (Review
  5)
- **Empty variables.** The gateway's token is not an option's variable, so an empty one does not turn authentication off. (Review 7)

## Latency of each interface

`cargo bench -p certda --bench gateway` starts 100 validators and a gateway that holds 300 apps, and takes about
70 seconds. It first posts and reads one block at a time through each interface in turn. The figures are p50
in milliseconds, the median of three runs of commit `2436f1f` on [machine B](performance-release-0.1.md#one-machine).

| Block | Post: SDK | Gateway | CLI | Read: SDK | Gateway | CLI |
|---|---|---|---|---|---|---|
| 1 KiB | 11.2 | 11.6 | 130 | 7.9 | 8.9 | 105 |
| 512 KiB | 13.6 | 15.2 | 149 | 9.9 | 10.7 | 109 |
| 64 MiB | 323 | 465 | 719 | 185 | 260 | 462 |

At 512 KiB the gateway added 0.9 to 2.0 ms to a post, and 0.4 to 1.3 ms to a read. The CLI's time includes
starting a process, checking the network file and opening 100 connections.

The benchmark then has all 300 apps post 512 KiB a second through the gateway, open loop, for 20 s. Every run
certified all 6,000 blocks, with a p50 of 55, 58 and 57 ms and a p99 of 111, 126 and 111 ms. One gateway with 300 apps
has not been measured against 100 validators on other machines.

## Details of the HTTP interface

**The body is the whole blob.** A write gets 400 if it has `Content-Range`, `Range`, a header of a resumable upload
protocol, a content or transfer coding other than `chunked`, or a `multipart/` type, or if it is HTTP/1.0 without
`Content-Length`. With curl, use `-T FILE` or `--data-binary @FILE`: `-d @FILE` drops line breaks, which only a digest reveals.
A write also gets 400 if its body does not match its `Content-MD5`, `Content-Digest`, `Repr-Digest`, `Digest` or an object store's field such as `x-amz-checksum-*`,
or if that field has no SHA-1, SHA-256, SHA-512, MD5, CRC32, CRC32C or CRC64NVME value in base64 or hex, or is announced as a trailer and missing.

**Bytes are downloads.** They are sent as `application/octet-stream` attachments with `nosniff` and a sandbox
policy, so a browser does not render them. `ETag` is the blob id; `If-Match`, `If-None-Match`, `If-Range` and a single
`Range` work. Concurrent and repeated requests share one verified read of the blob, which stays in memory for 5 s after the last one, and a minute at most.
Blobs, blocks, states, proofs and Alt-DA payloads are marked immutable, so an HTTP cache can keep them longer.

A client that closes its connection cancels its request, unless the write has started. A request with `Connection: close`, or of HTTP/1.0, is always answered,
so its client may shut down its sending side.

Without a token, a write is refused if it has an `Origin` header (a web page), a `Host` other than `localhost` or a loopback address (DNS rebinding), or `Forwarded`, `X-Forwarded-For` or `X-Real-IP` (a proxy).
Basic authentication is refused with an `Origin` header, because browsers add it to other pages' forms.

A directory that is invalid gets a warning and is retried. Its key, grant and token must be regular files or links to them. Of two with the same key, neither is added. The gateway
refuses to start only if it finds app directories and can write for none.

Alt-DA's overload is 429, because 503 makes some batchers fail over to Ethereum. Errors of `/get` have no body, because the OP Stack's client would leak a connection for each one.
A gateway gives 418 only after a quorum has just accepted its network id and epoch. `/get` ignores unknown query parameters, repeated slashes and a path prefix.
