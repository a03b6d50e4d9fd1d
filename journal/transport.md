# The transport's cost for a block

## Problem

For each block, a connection carries a 16.1 KB request, a 100 B response and a 230 B one-way frame. A
validator has about 100 us a block outside cryptography, and a client serves 100 connections. The floor
is one system call for each message on each side, plus one wait for each arrival.

## Design

- rustls reads 4 KiB a call. The socket is read into a 64 KiB buffer of the thread, and rustls is fed
  from there. An idle connection holds no such buffer.
- A short read clears the socket's readiness, so no read returns `EAGAIN`.
- A call encrypts and writes on the caller's thread if the queue is empty.
- On the server, one task reads, polls the requests and writes. Responses that are ready together share
  a TLS record and a system call. A timer is armed only when a frame or a response is incomplete.

rustls' unbuffered API would save one copy, but it has no exporter, which the channel binding needs.
Extracting the keys and framing TLS records ourselves was rejected: copying in user space is 1.6% of
the server's profile.

## Measurements

`examples/measure_transport.rs` on loopback: one thread on each side, a service that answers at once,
kernel time included. `strace -c` shows the floor: for each block the server makes 2 `recvfrom`, 1
`sendmsg` and 2 `epoll_wait` calls, and none fails.

The baseline uses CUBIC, and each other row changes one thing. CPU time a block in us, three runs,
with the five variants running at the same time on a shared virtual machine.

| Variant | Server, 300 connections | Server, 3,000 | Client, 3,000 |
|---|---|---|---|
| Baseline | 123, 142, 107 | 54, 52, 55 | 83, 81, 90 |
| 4 KiB reads | 135, 136, 118 | 59, 56, 68 | 82, 87, 82 |
| Read until `EAGAIN` | 130, 137, 144 | 58, 55, 57 | 85, 89, 96 |
| The connection's task writes | 132, 138, 121 | 58, 54, 55 | 89, 82, 86 |
| BBR, as shipped | 142, 141, 120 | 48, 51, 51 | 82, 92, 84 |

Large reads gain about 5 us on the server, and the saved `EAGAIN` about 3 us. BBR's pacing costs nothing
measurable, against our expectation. The direct write is within the noise too. It is kept for a caller on
another thread than the connection's task, a case that this benchmark lacks and whose gain is unmeasured.

We expected system calls and copies to dominate. They do not: at 300 connections, 80% of the server's
samples are in the kernel, and 55% in the two functions where this virtual machine accounts for sleeping
and for waking another thread. Decryption is 1.4%. So the same work costs less than half at 3,000
connections, where a wake-up finds several messages. **At nominal load on an otherwise idle core, the
transport alone exceeds the 100 us.** The remaining lever is the number of wake-ups. Sending the
certificate with the next proposal would remove one of the two, but readers would see each state as
pending for a second longer.

A server connection takes 15 to 22 KB of resident memory, socket buffers excluded.

## Partitions

Through `experiments/tcp-idle-restart/delay_link.py --rtt-ms 100 --partition-s START END`, with 20
connections, one run each:

| Partition | Slowest request | Beyond the partition | Mechanism |
|---|---|---|---|
| 2 s | 2.8 s | 0.8 s | retransmission |
| 5 s | 6.8 s | 1.8 s | retransmission, at most 2 s apart |
| 14 s | 14.8 s | 0.8 s | closed after 8 s, then a new connection |

The same 8 s timeout closes a connection to a paused validator once its receive window is full, which
frees the client's queue.

## Late resumption after a partition

The [promise check](promise-check.md) of 2436f1f had a 46 s partition into halves, from second 1475.4 to 1521.0.
Eleven apps of one gateway resumed 5.4 to 15 s after it, and the promise is 5 s. On five other hosts it took 3.7 to 4.8 s.

TCP backoff was the first suspect, and is not the cause: four apps of that gateway, on the same connections,
had certificates after 2 s. The cause was in the reader's `Poll`:

1. After 30 s without a certificate, a writer queries its head before it proposes again.
2. An attempt asked each validator once. Those behind the partition failed at once, or within 3.5 s.
3. Validator 89 was Byzantine and silent, so the attempt stayed open for the straggler timeout, which doubles from 1 s.
4. Ten queries began at 1505. Their fifth attempt began about 15 s later, just before the partition ended, and waited until
   the call's deadline at 1535. Its error still listed validators 0-49 as unreachable. The eleventh began at 1509.9,
   and succeeded at 1526.4, after its fourth attempt.

A poll now repeats a failed request after 500 ms, for as long as it waits for a first response. A head query also repeats
the request to a validator that is catching up. Repetitions never prolong an attempt. Requests for more than 16 certificates
are not repeated. A cap on the straggler timeout was rejected, since a quorum that is slower than the cap would never be heard.

Milliseconds from the end of the partition to the certificate, through a gateway on real sockets with dropped packets.
One run each, on a shared machine:

| Network | Partition | 2436f1f | With repetition |
|---|---|---|---|
| 10 validators, a paused one on the gateway's side | 40, 45, 50, 55 s | 719, 926, **10,439**, **5,418** | 850, 352, 866, 365 |
| 10 validators, a paused one behind the partition | 40, 45, 50, 55 s | 281, 221, 934, 844 | 845, 343, 356, 877 |
| 31 validators, a silent one behind the partition | 45 to 52 s, 8 runs | **4,122**, 2,123, the others at most 552 | at most 928 |

The first two rows come from `experiments/partition-resumption/measure_resumption.sh`. For the third, it partitioned 15 validators, and
`certda-testkit validator --behavior silent` replaced the paused one. That row resembles the five other hosts, which had
validator 89 behind the partition; on two of them one app was certified within 0.2 s, so their connections were up.
Their records do not show the attempts, so the common cause is an inference. The fix has not run on 100 machines.

### The slow writes from second 166 are another matter

33 validators had slow disks, full disks or wrong clocks, so a prompt certificate needed all of the other 67. The platform listed
validator 4's links as broken, and three load hosts' writes were 10 to 29 s late. The records point to no defect of the product:

- On those hosts, 91 calls took over 5 s and ended before second 193. Every certificate lacks validator 4 and has
  a vote from a slow disk instead, so the writers used the first quorum that existed.
- Those hosts had had no vote from validator 4 since second 142, while most other hosts did.
- One of the three gateways was killed at about second 180. The new process needed 10 s too, so no connection or backoff was stuck.
- No call reached its 30 s timeout, which precedes the head query above.

Validator 4's own log of that period was lost with its machine.

## Two traps

- A thread inherits its creator's nice value. A background job that started the first read job left that
  pool's thread at low priority; a test showed it. Such threads are now started by a launcher thread.
- `accept` returns `EMFILE` even if no connection is waiting. Evicting on each such error would close the
  connection that was just accepted, so the server polls the listener first.

## Findings of the [reviews](independent-reviews.md)

- **Review 3** (T13). rustls accepts 32 key updates after each record of application data, even an empty one, and admission sees none of them. The
  guard in `channel.rs` could not trigger, since rustls queues one reply at most. *Fix:* Ciphertext needs credit, which plaintext earns. The test
  sends records of one byte; the CPU cost was not measured.

## Checked by the [reviews](independent-reviews.md)

- **rustls and tokio.** TLS 1.3 only, the pinned key is compared and its signature verified, resumption is off, and authentication signs the exporter.
  Requests run to completion after their connection closes. (Review 1)
- **rustls 0.23.49, record limits.** It updates keys by itself after 2^24 records, and may then accept a part of a write, which `encrypt_batch`
  handles. With the limit patched to 24 records, the socket, gateway and command line tests passed. (Review 3)
- **rustls, verifier and exporter.** The pinned key is compared with the whole `SubjectPublicKeyInfo`, the signature is verified with that key, and
  the exporter is read after the handshake on both sides. (Review 3)
- **tokio.** Clearing readiness after a short read keeps the closed bit. A request's future outlives its connection. A dropped write leaves its header
  pending or unsigned, and a gateway's write has its own task. (Review 3)
