# How a client follows epochs

[epochs.md](epochs.md) has the rules H4 to H6, H8 and H9. This file has the choices that they leave to a client.

## Learning of an amendment

| Option | |
|---|---|
| Poll | Costs n requests for each client and interval, and still delays a write by the interval. Only a gateway does it, once a minute, because an idle client relies on old keys and addresses |
| **Fetch after a failed call** | Chosen. A healthy write pays one `Arc` clone for each request to all validators, and one comparison for each batch of replies |

A refusal that names a later epoch starts a fetch from that validator. A liar can claim one and never answer, so further fetches start at 100 ms times the logarithm of those in flight:
33 liars delay the first correct one by 500 ms. An unreachable validator may have a new identity key, but is asked only once more than f are unreachable. Otherwise a correct one reports the epoch,
and 33 validators that are down would cost every client 33 connection attempts a second.

A client that is ahead submits the next amendment to the validators that lag. A liar could otherwise show a certified amendment to one client, and stop it.

## Where the epoch is stored

| Option | |
|---|---|
| Rewrite the network file | It is often read-only, shared or under version control |
| The app directory | It may be read-only, and readers have none |
| **A state directory, with one network file for each network id** | Chosen. It needs no new format, and processes share it under a lock |

The store precedes the change, for at most 250 ms. A failure is a warning: a client that starts from its old file needs assumption 3, which every new client needs anyway.
The SDK stores nothing unless it is given a directory, since a library should not choose one.

## Changes to the specification

| Rule | As built | Why |
|---|---|---|
| H9: a writer keeps its round | A takeover that sees a promise or an absence after the change starts again, with a new round | It is the path that an interruption already takes, and costs one round trip. A running chain keeps its round |
| Heads go through `select_head` | `old_certificates.rs` counts unverified claims | `select_head` needs every head verified, which is up to q pairings for each read instead of one |
| H6 for `get_app` and listings | They wait for one more answer for each unconfirmed head, and then report its sequence as possibly certified | One suspended app would otherwise fail every listing |
| H8 for a range of states | f + 1 validators confirm the last old one, and the hashes the others | Confirming all would multiply a replay's certificate reads by f + 1. So a liar with leaked keys can alter the timestamps inside a range. An expiry is still judged from a quorum |
| H8 for `last_expired` | If f + 1 reach a sequence but report different headers, the result carries a later certificate | A replay links the next header to a certificate at that sequence, so a forged one would be reported as a fork |
| H8 for an invalid encoding | A read tries the proof of each old certificate | It first needed f + 1 equal ones. The simulation showed that correct validators hold different proofs of one blob, which was then unreadable |
| H2: every request names its epoch | A one-way certificate submission of an earlier epoch is served | Found by changing the epoch at each millisecond of a takeover: the writer never learned of the refusal, and its next read waited 4.8 s for the lost certificate |

## Verdicts and exports

An Alt-DA commitment of an unknown epoch first got 503 for ever, so one commitment that names epoch 60,000 would have stalled every rollup node. It now gets 418 once q validators have answered
in an earlier epoch, after the request arrived. That verdict cannot change: correct validators sign only in their own epoch, so bytes that exist before an epoch are never its certificate.
Every verdict now takes such a quorum. The clock sample that served before could be 10 s old.

That quorum first counted every status. An independent test restarted the retired committee on empty disks, and then on backups: it answered in epoch 0, and a gateway with the first network file
gave 418 for a valid commitment of epoch 4. With one liar and one validator that lags, one lost disk would do. A validator that has lost data now counts only after its recovery, as for a head.

An export has the amendments in each manifest, not in a file beside the parts. A sealed part may be moved anywhere, and must verify alone. That costs 4 KB for each amendment with 100 validators.

## Cost

`certda bench --apps 20 --size 128KiB --rate 5 --duration 10s` against 25 validators, in three alternating runs on 26 cores that other jobs also used (load average 50 to 100).
The clients' CPU time for 1,000 blocks, with their start, was 5.6, 5.0 and 5.5 s before the change, and 5.1, 5.1 and 5.4 s after it.

The same machine, with all of its cores busy except in the third row, ran a `localnet rotate-key` under one block a second for each app.

| Validators | Apps and block size | Failed writes | Slowest write |
|---|---|---|---|
| 25 | 60 of 128 KiB. A `replace` followed | 0 of 2,160 | 268 ms |
| 100, on 6 cores | 15 of 512 KiB | 0 of 450 | 528 ms |
| 100, later, with under 3 threads waiting for a core before the change | 30 of 512 KiB | 0 of 900 | 274 ms |
| 100 | 30 of 512 KiB, three runs | 0, 0, and 4 of 900 | 5.6, 5.3 and 7.5 s |

The last row misses the goal of 1 s. Its writes slowed down during the approvals, before the epoch changed, and in the third run the processes got 4 to 12 cores while up to 470 of their threads were runnable.
The 4 failures were the writer's own `Overloaded`. The nominal load of 300 apps on separate machines was not run. In virtual time, a change delays no write or takeover by 200 ms.
