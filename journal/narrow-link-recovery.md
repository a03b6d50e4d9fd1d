# A validator's recovery behind a narrow link

## Problem

From 10 Mbit/s up, a rebuild should get 80% of its link, and download at most 1.2 times what it lost. With blobs of 32 MiB it [downloaded five times as much](bugs/rebuild-discards-downloads.md).
The requester does not know a missing blob's size, and a fragment of up to 32 MiB shows no result until its last byte. So by durations alone, a full link looks like a repairer that withholds.

## Options

| Option | Outcome |
|---|---|
| Raise the least time until a stall from 1 s to 20 s | The independent test measured 1.05x. But each liar then holds a batch for 20 s, and a fragment of 32 MiB takes 27 s at 10 Mbit/s |
| No stall while more than `f` repairers are late, and nothing else | Not enough. With 100 validators it needs 34 batches in flight, which are 68 MB, or 54 s of such a link |
| Estimate the rate from finished batches | Not built. Eight transfers that share the link finish together, so there is no estimate for the first 24 s |
| **Count the bytes on each peer's connection** | Chosen. The server already reports them for its evictions |

Every 250 ms, the requester lists the peers that sent at least a fifth of an equal share of the link's rate. That rate is the highest of all samples and [probes](bugs/slow-repairer-keeps-its-batch.md), and only more than `f` simultaneous repairers can lower it,
so liars that trickle do not define it. A batch is late while its repairer is not in that list for five times the median response time, and at least 1 s. Bytes beyond twice the largest possible delivery are no progress,
and 20 s of silence end the request, unless more than `f` repairers are late.

Being late and losing the blobs are now two steps. A late batch leaves the window at once, which costs no download. Its blobs go to others only when the window has room that nothing else fills,
no long transfer is running, and at most `f` repairers are late.

## What each change gained

Virtual time, behind 10 Mbit/s, with 13 validators of which 3 answer nothing, and 40 blobs of 4 MiB. The three lack blobs too, and keep asking for them.

| Version | Share of the link | Download |
|---|--:|--:|
| Bytes on the connection, and timeouts by size | 0.39 | 2.53x |
| Also no work as a repairer during an own rebuild | 0.60 | 1.60x |
| Also only requested offers while the link is full | 0.97 | 1.00x |

**Wrong guess:** we expected the first row to suffice, and it does without faulty peers (0.95 and 0.96). Both other causes come from repairs for other validators.
The simulation's download omits the headers of TLS and TCP. On real sockets at 50 Mbit/s it is 1.05x.

Offers are not restricted while four or more peers recover. A repairer is then sending most of the time on any link, and each declined offer would cost another decoding.

**Lost packets.** On real sockets at 10 Mbit/s, with 25 validators and 16 blobs of 32 MiB, one run downloaded 1.17x: two connections paused in their retransmission timeouts just as the others had finished.
Late blobs are now kept for 3 s after the link was last full, and, if the repairer is inside a frame, for as long as its transfer had run. Three runs then had 1.06x, and no second request.
The price is one wait of 3 s for liars at the end of a rebuild: 0.86 of the link instead of 0.97, in the row above. Blocks of 512 KiB had 1.08x, in one run.

## The other transfers

Virtual time, one run each, since it is deterministic. The tests are in `repair_tests/narrow_links.rs`. Slow syncs take 1 to 300 ms on every validator. Both columns have the reader's new hedging.

| Transfer | Limit | Before | After |
|---|---|---|---|
| Rebuild, 12 blobs of 6 MiB, 7 validators | Own link | 0.58 of the link, 1.83x | 0.96, 1.00x |
| Rebuild, 200 blobs of 32 KiB and 3 of 24 MiB, 4 validators | Own link | 0.34, 3.51x | 0.96, 1.00x |
| Rebuild beside 3 lying repairers of 13 | Own link | 0.36, 2.73x | 0.97, 1.00x |
| A replaced seat, 8 blobs of 6 MiB | Own link | 0.69, 1.50x | 0.95, 1.00x |
| Catch-up of 200 apps from 12 peers: restart; wipe | Own link of 1.25 Mbit/s | No vote within 60 s | Votes after 11; 23 s |
| Backlog of an outage, 29 MiB | Own link | Over 31 s | 26 s |
| The same | Slow syncs | 2.5 s | 2.5 s |
| Completion of 24 MiB until all hold it, one signer stopped | Slow syncs; one link; all links | 7; 40; 52 s | 7; 19; 52 s |
| Proof about 24 MiB, until the validator that lacks the blob has its certificate | Slow syncs; its link; all links | 9; 6; 183 s | 9; 6; 180 s |
| Repair of 24 MiB for two validators | All links | 55 s, 256 MiB moved | The same |

The catch-up has [its own entry](bugs/full-pass-ends-late.md). A download of certificates also gets time for its size, and at most 12 exchanges run while a history is downloaded, since each lists every key.
That limit matters only with more than 13 validators behind a narrow link, which no test has.

## What failed, and what remains

- **A completion that asks only `k` holders** instead of all. It moved 160 instead of 192 MiB with slow syncs, but took 73 s instead of 52 when all links were narrow. We did not find out why, and did not keep it.
- **If every validator has 10 Mbit/s,** a repairer is silent for 13 s while it reads a blob of 24 MiB. The requester moves on to `f` more, their reads share the holders' uplinks and time out, and it decodes the blob itself.
  The repair ends, after six times the necessary traffic. A repairer would have to report the progress of its read, which a liar can fake. `known_issue_a_blob_is_decoded_once_although_all_repairers_have_narrow_links` shows it.
- **A liar that fills a third to a half of the link keeps its batch** until it has moved twice the largest possible delivery, since the requester does not know the fragment's size. By calculation, that is up to 21 s with 100 validators
  behind 10 Mbit/s, and 6 minutes with 4. It is a hundredth of that at 1 Gbit/s. `known_issue_a_liar_that_fills_a_narrow_link_loses_its_batch` shows it. Slower repairers [are replaced](bugs/slow-repairer-keeps-its-batch.md).
  A fix needs the blob's header before the fragment, which no request returns.
