# 30,000 apps

All figures are single runs with 4 validators of two worker threads, on a 32-core machine at a load average of 90 to 750.

## A validator's memory

30,000 apps on shared connections post 1 KiB every 50 s, for 100 s. The target is a peak of 300 MiB.

| Build | Peak of each validator, MiB | One that is then wiped and recovers |
|---|---|---|
| Before writer keys and amendments | 298, 310, 317, 301 | 319 |
| With them, and the store's idle states encoded | 359, 360, 370, 362 | 352 |
| Also with the two changes below | 289, 315, 297, 295 | 358 |

**So it is at the target while apps write, and misses it in a recovery**, whose peak was not profiled. The idle validators then had 208 to 220 MiB.
`heaptrack` on the second build found 239 MiB of heap: the validator's states 57, key tables 48, accounts 41, the store's states 39, and 17 in the start of requests.

| Change | Saves, calculated | |
|---|---|---|
| The store keeps a state encoded once a checkpoint has passed without a change | 18 MiB | Reading it from the index would save 13 more, and make each fold depend on a read that can fail |
| An equivocation proof is boxed | About 25 MiB | It had grown with the delegations in its signatures |
| A key table needs 4 signatures within 8 s | 48 MiB | The first 4,096 apps took them all, so a busy app that came later had none. A table is never freed, and a writer key's is still built at once |

## One gateway

With 1,024 descriptors, the gateway held the apps, but 3,000 writes did not finish within two minutes. Each connection proved all 30,000 keys ahead of any request,
its queue holds 8,192 frames, and a validator accepted 16,384 apps on it. Apps beyond the 512th now prove their keys with their first request, and the limit is 32,768.
Such an app is unknown to the validators until it writes, or its grant is published.

| | Before | After |
|---|---|---|
| Start | 22 and 28 s | 11 s. The search for duplicates was quadratic |
| One blob for each app, 16 at a time | See above | None failed, p99 51 ms, 26 descriptors, 397 MiB |
| CPU while idle | 0.27 and 0.36 cores | 0.20. A scan reads only changed directories, but still takes three `stat` calls for each |

`inotify` would remove the rest, and was not built: it needs a watch for each directory, and sees neither a network file system's changes nor a link's target.

## Listing

A reader keeps the heads that its listings have verified, so an idle app costs no pairing. A page of 1,000 idle apps took the gateway 450 ms of CPU at first, and 60 ms after that.
Each listing still downloads every app's state from a quorum and checks its grant, so **its cost does not yet follow the activity alone**.
