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

Every 250 ms, the requester lists the peers that sent at least a fifth of an equal share of the link's rate. That rate is the highest total seen, and only more than `f` simultaneous senders can lower it,
so liars that trickle do not define it. A batch is late while its repairer is not in that list for five times the median response time, and at least 1 s. Bytes beyond twice the largest possible delivery are no progress,
and 20 s of silence end the request.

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
