# Third review of the code

A model that wrote none of the code read the gateway, the command line and the Reed-Solomon code, which
the [first](review.md) and [second](review-second.md) reviews left out. It then read the write path
against the source of the libraries that it relies on. It did not read the auditor or the load generator.

## Defects fixed

Unless the table says otherwise, each has a test that failed before its fix.

| Promise | Defect | Fix |
|---|---|---|
| P4 | One app of a gateway, posting above its quota, delayed all the others. [Details below](#one-gateway-many-quotas) | The gateway paces each app |
| Keys are never overwritten | `head --certificate app.key` replaced the key: it was the one command that did not call the check | The check is inside the write |
| No data loss | `--output /dev/stdout >> log` resolved the link and renamed over `log` | A link to standard output is standard output |
| | `app grant --output /dev/stdout` read from its own pipe, and never returned | The same |
| A crashed gateway finishes its pending proposal | It tried once. If the validators came up later, the state stayed `Pending` until the app's next write | It retries while the error is retryable |
| Readers cannot starve writers | With a descriptor limit below `--max-connections`, idle HTTP connections took every descriptor, and no validator could be reconnected | The connection limit follows the descriptor limit |
| | `head` and `states` queued behind 64 MiB blob reservations in one FIFO budget, so 16 stalled reads gave 429 for all | Lookups have their own budget |
| A bound on every queue | An Alt-DA certificate check ran on tokio's blocking pool, and a disconnect freed its reservation while the check stayed queued | The job holds the reservation, and runs at background priority. The test needs the new code path, so it was not run before the fix |
| T13 | rustls accepts 32 key updates after each record of application data, even an empty one, and admission sees none of them. The guard in `channel.rs` could not trigger, since rustls queues one reply at most | Ciphertext needs credit, which plaintext earns. The test sends records of one byte; the CPU cost was not measured |
| S13 | `--retention "6M 15d"` meant 15 days and 6 minutes. Only a final `M` was refused as ambiguous | Any unit `M` is refused |
| | `keygen validator` accepted a host name that `network create` refuses, and an output path ending in `/` failed only after the post | One address check; the path is refused first. Reproduced by hand, tested after the fix |
| Durable keys | A new app directory's own entry was not synced, only the key inside it | `create_directory` syncs the parents. No test: it needs a power loss |
| | `verify` printed an `app_id` for an invalid-encoding proof, which anyone can make in any app's name | The statement says that only a certificate implicates the app. No test |

## One gateway, many quotas

The apps of a gateway share one connection to each validator. A validator keeps a proposal that is over
quota for up to 500 ms in that connection's frame budget, and charges refusals to the connection.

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

| Option | Verdict |
|---|---|
| A connection for each app | 30,000 descriptors at nominal load. Not built |
| Validators charge the app and keep reading | The frames of one app still fill the connection's buffers, in order. Not built |
| Pace in the gateway at 100% of the quota | Retries and repair are charged only at the validators, so at equal rates their deficit never drains. Not built |
| Pace at 90%, with 3/4 of the burst, if there are several apps | Chosen. It costs a saturating app a tenth of its quota |

Debt that the gateway cannot see, such as that of an invalid encoding, can still delay the connection. A
program that shares one `Client` between writers has to pace them itself.

## Checked and found sound

| Subject | How |
|---|---|
| commonware-cryptography 2026.12.0 | Its transforms need a power-of-two size, zeros after the truncated size, and `skew_delta + size <= 65536`; `mul` takes `GF_MODULUS` as 1, and `log[0]` is `GF_MODULUS`. The codec meets each, with at most 512 points a coset and 1,200 in all. The codec's tests also passed with every `n` from 4 to 1,024, and with the AVX2 and scalar engines in place of the default one. NEON was not run |
| rustls 0.23.49, record limits | It updates keys by itself after 2^24 records, and may then accept a part of a write, which `encrypt_batch` handles. With the limit patched to 24 records, the socket, gateway and command line tests passed |
| rustls, verifier and exporter | The pinned key is compared with the whole `SubjectPublicKeyInfo`, the signature is verified with that key, and the exporter is read after the handshake on both sides |
| tokio | Clearing readiness after a short read keeps the closed bit. A request's future outlives its connection. A dropped write leaves its header pending or unsigned, and a gateway's write has its own task |
| hyper 1.13 | A wrong guess: that the header timeout starts while a large response is still being sent. A 24 MiB download that took longer than `--client-timeout` completed |
| Syncs | Key, grant, network, certificate and output files are written to a temporary file, synced, renamed, and their directory is synced. The log's files and directory are synced when opened |

## Not changed

All from reading.

1. A blob read reserves the network's blob limit, so with the defaults 16 reads of an unavailable blob hold
   up other blob reads until their timeout. The size is known only from the fragments.
2. A client that disconnects frees its read's reservation while a queued decode still holds the fragments.
   Checking fragments uses the same queue, which limits how many can accumulate.
3. hyper drops a request if the client closes its direction before the handler has taken the body. The client
   then has no result and retries; the documentation no longer promises that such a write goes on.
4. After a failed sync of the write-ahead log and a restart without a reboot, the page cache can show a
   record that is not on disk. The writer also asks the validators for its pending proposal.
5. `PendingUnrecoverable` is status 409 and exit code 1 even when its cause is an outage.

## Outcome

1 and 2 are fixed: a read reserves the size in a verified header, and its queued jobs hold the reservation. The second has no test of its own.
4 is fixed on Linux by dropping the log's cached pages when it is opened. It has no test, which would need a failing device.
5 is status 503 and exit code 3 when the blob is `Unavailable`. 3 stays.
