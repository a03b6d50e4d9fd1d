# Rebuilding a lost disk

## Problem

A validator holds 5.9 TB after 14 days of nominal load, and counts among the `f` until it is rebuilt. The aim is 20 times the ingest (6,000 blobs a second) for one
validator, 8 times for 33 at once, and 3 times beside syncs of 100 ms. [Earlier runs](repair.md) on separate machines gave 5 times, and
[less than the ingest](bugs/large-blobs-slow-refill.md) beside slow syncs.

## Roofline

For one blob with 100 validators, summed over all machines. The coding times are those of [codec.md](codec.md). A direct read of this machine's virtual disk took
28 us of CPU for 4 KiB, 35 us for 20 KiB and 48 us for 264 KiB. The network's 0.5 ns a byte, for TLS and the kernel at both ends, is an estimate.

| | 512 KiB, 1 wiped | 512 KiB, 33 wiped | 1 KiB, 1 wiped | 1 KiB, 33 wiped |
|---|--:|--:|--:|--:|
| Fragments moved | 35 | 67 | 35 | 67 |
| Network, bytes | 550 KB | 1,050 KB | 13 KB | 25 KB |
| Network, CPU | 280 us | 530 us | 7 us | 13 us |
| Disk: 34 reads, or their part of long ones | 1,190 or 100 us | the same | 950 or 10 us | the same |
| Hashing the 34 fragments and their paths | 150 us | 150 us | 45 us | 45 us |
| Decoding, and the check of the encoding | 700 us | 700 us | 55 us | 55 us |
| **The others' CPU, with long reads** | **1.2 ms** | **1.5 ms** | **0.12 ms** | **0.12 ms** |
| At the aim, on each other validator | 0.07 cores, 33 MB/s each way | 0.05 cores, 38 MB/s out | 0.01 cores | under 0.01 cores |

Each wiped validator checks a certificate (about 20 us with IFMA, from its profile), hashes its fragment (5 us), and receives and writes 16 KB (about 20 us).
At 6,000 a second that is 0.3 cores and **760 Mbit/s**, so on a 1 Gbit/s link its own downlink is the limit, at 25 times the ingest. No other resource is near its roofline,
and we measured 4 to 4.5 ms on the others and about 0.22 ms on the wiped validator. That profile was flat: copies 9%, page faults 8%, wake-ups 10%, hashing 6%, transforms 5%.
So the work went into what is paid for each request, read and lookup, and into the pauses.

A repair that moves less than `k` fragments should exist for this code, since its points lie in GF(256). By our calculation, a linear scheme over traces would move about 195 bits for
every 272, but read from 65 or more holders, whose parts cannot be verified. We did not build it.

## A share instead of pauses

| Option | Outcome |
|---|---|
| Pause by the votes' delay, as before | A slow sync looks like overload, so 229 blobs a second beside syncs of up to 100 ms. Below its threshold nothing limited repair |
| Follow the CPU's utilization | Not built. It sees neither the link nor a limit of the cgroup, and needs a minimum rate anyway |
| **A rate of bytes for each repairer while apps write, and the background threads** | Chosen. No measurement can lower it, and a saturated CPU is divided by the threads' weights |

A fragment counts as its data and 2 KiB, when it is fetched and when it is sent. The default of 48 MiB a second then permits 99 x 48 MiB / (35 x 17.5 KB) = 8,100 blobs a second for one
wiped validator, and 2,900 for 33. The requester's window remains as flow control for its own link, and now sets the length of a batch too.

## What each change gained

CPU time on the other validators for each blob, from `scripts/bench-rebuild` without load: 25 validators on 4 cores, a virtual disk, a machine with a load average of 70 to 200, one run each.
128 KiB gives the fragments of the nominal load. The figures include the wiped validator's start and comparisons.

| Version | 128 KiB | 1 KiB |
|---|--:|--:|
| Before | 1,312 us | 846 us |
| Long batches, `k` requests for each, one lookup for each fragment and one `open` for each list, one job for each batch, interpolation | 732 us | 398 us |
| Also batches of blobs that were written together | 782 us | |
| The same without interpolation, as it is now | | 244 us |

The changes of the second row were not measured one by one.

- **Batches by time.** The timestamp now selects the repairer, in slots of 64 ms, so a holder reads a batch from one part of its log. That took over a third from small blobs.
  **Wrong guess:** we expected a gain for large blobs too, and saw none. The missing list is ordered by the number of signers first, which interleaves the blobs of a slot, and apps' clocks and distances do the same.
- **No check of candidacy.** A repairer refused blobs that it was no candidate for. Its timestamp of a blob can differ from the requester's, and the allowance already bounds what one peer has decoded at each repairer, so the check is gone.
- **Deliveries share a sync.** A connection's deliveries were stored one after another, each with its own sync. A set of unsynced blobs now prevents duplicates instead.
  With that, the long batches and no pauses, the simulated refill beside slow syncs went from 229 to 4,000 blobs a second.
- **Interpolation was removed again** ([experiments/repair-interpolation](../experiments/repair-interpolation/README.md)). If the holders are evenly spread, their Merkle paths reveal all of
  another path but one to three leaves. So a repairer can interpolate those, at an estimated tenth of the 700 us, and check the result against the root. But that can restore a committed fragment of an
  invalid encoding. No data is lost by it, yet the repair no longer leads to a proof, which repair.md promises and `a_large_proof_is_certified_while_f_validators_are_silent` caught.
  The share limits the rate anyway, and 33 recipients need the whole encoding.

## Under load

`scripts/bench-rebuild` with `VALIDATORS=25 SIZE=128KiB FILL_RATE=6 FILL_SECONDS=16`, which gives each validator the nominal load, on an otherwise idle machine with 32 cores and no IFMA.
Data was in memory, and the history was 28,800 blobs. The single wiped validator had two cores. Three alternating runs; rates count from the process's start, of which about 1.5 s pass before the first repair.

| Wiped | Version | Blobs a second | Others' CPU for a blob | Download | Moved (least: 10 and 2.1) | Write p99 in the worst second |
|---|---|---|---|---|---|---|
| 1 | Before | 4,585 to 5,496 | 1,351 to 1,434 us | 1.07x | 10.3x | 44 to 52 ms |
| 1 | Share | 4,698 to 5,157 | 968 to 1,008 us | 1.08x | 10.5x | 17 to 20 ms |
| 8 | Before, six runs | 2,838 to 3,092 | 1,865 to 2,020 us | 1.07x | 2.3x | 83 to 101 ms |
| 8 | Share | 2,334 to 2,412 | 1,101 to 1,189 us | 1.13x | 2.7x to 2.8x | 89 to 124 ms |
| 8 | Share, with the two fixes below | 2,311 to 2,454 | 921 to 1,063 us | 1.07x | 2.4x | 88 to 110 ms |

On idle cores the old repair was not limited by its pauses, so **the rate did not rise, and with 8 wiped it fell by a fifth**: the share now sets it, for 30 to 50% less CPU.
With 8 wiped, the load ended about 1.5 s before the rebuild, which ran at about 2,800 a second until then. A write needs all 17 others there. Its p99 peaks in the first seconds,
and in the last four is 35 to 59 ms against 68 to 97.

With 8 wiped, the long batches at first had blobs decoded more often. One run each, without load, on the busy machine:

| Version | Moved | Download |
|---|--:|--:|
| Long batches | 2.81x | 1.07x |
| Batches of 8 while certificates are imported, since a decoded blob serves only those that have its certificate | 2.63x | 1.15x |
| Also three times the time until a batch counts as stalled, since it waits at its repairer for the other requesters' | 2.33x | 1.06x |

The first row had 12,000 blobs and the others 20,000.

## On separate machines

Commit `a01eaed1`, which precedes those two fixes, on 25 virtual machines of 2 cores without IFMA, with their disks, blocks of 128 KiB and 300 blocks a second. `scripts/hosts/rebuild` observed one run each.
The network's tunnel and the hypervisor take about half of such a machine. No write failed beside the 8.

| Wiped | Blobs a second | Download | CPU for a blob: wiped; others | Memory | Write p50; p99 |
|---|---|---|---|---|---|
| 1 | 2,868 (9.6 times the ingest) | 1.10x | 341 us; 1,034 us | 280 MiB | 40 ms, from 22; about 100, unchanged |
| 8 | 2,144 (7.1 times) | 1.12x | 388 us; 1,803 us | 513 MiB | 140; 660 ms. With the 8 merely down, 74; 150 |

**Both miss the aim.** The single validator's backlog stayed below 10,000 of 54,000 blobs, so its fragments kept up with its certificates, which it imported at about 3,400 a second with its process on one core.
The 8 spent 17 s on their certificates, at 1.1 cores and about 900 fragments a second, and then restored 3,000 to 9,000 a second; the load ended during that second part.
So the limit is now the wiped validator's CPU, most probably the check of the certificates without IFMA. We have no profile from those machines. To skip the check for a state that a verified
successor links to would remove most of it, but would store signatures that nobody here has verified, against S6.

## Second pass

On 100 machines the release reached 10.5 and 4.4 times the ingest. These runs are on 6 cores with IFMA, with data in memory, and builds without LTO. The script is a variant of `scripts/bench-rebuild` that pins the processes.

### Where the time went

One wiped validator of 10 on two cores of its own, fragments of 15 KB, and 36,000 blobs. One run without load, under `perf`.

| Phase | Time | The limit | What it waited for |
|---|--:|--:|---|
| Before the first comparison | 1.3 s | 0 | A fixed pause, which only a comparison that counts needs |
| Certificates, and 40% of the fragments | 3 s | 0.5 s, by the roofline above | Its own CPU: it used 1.75 cores |
| The other fragments | 3 s | 0.3 s of its CPU | The others, at 6,800 a second. It used 0.8 cores |

In a second run, under the nominal load, that validator's CPU time went to certificates' signatures (at least 14%), lookups of certificate keys (15%), lookups of blobs (12%), sockets and TLS (10%), commits (5%) and checkpoints (4%).
A fifth, on the background threads, could not be unwound; the flat profile has field arithmetic there. The keys cost so much because each of six or more exchanges lists all of them.
Beside writes, the second part ran at 5,200 to 5,800 a second, which is the share of 9 repairers. 99 allow 8,100.

### Changes

- No pause before the first comparison after a wipe.
- One scan of the inventory for each list of keys, instead of a lookup for each key.
- [Slices](bugs/repair-bursts-delay-writes.md) instead of bursts of 10 MiB.

Three alternating runs, before and after all three. One of 10 was wiped with 18,000 blobs beside 120 blocks a second, and 8 of 25 with 9,600 blobs beside 30, which is what the cores allow.

| Wiped | Version | Blobs a second | CPU for a blob: wiped; others | Blobs decoded | Write p99 in the worst second |
|---|---|---|---|---|---|
| 1 | Before | 3,225; 3,328; 3,357 | 105 to 133; 201 to 242 us | 1.0x | 18; 58; 48 ms |
| 1 | After | 4,135; 4,012; 4,053 | 118 to 123; 215 to 241 us | 1.0x | 28; 38; 51 ms |
| 8 | Before | 1,296; 1,293; 1,224 | 164 to 170; 934 to 1,107 us | 1.1x | 220; 206; 175 ms |
| 8 | After | 1,456; 1,349; 1,473 | 161 to 165; 1,147 to 1,205 us | 1.2x | 175; 137; 151 ms |

The changes were not timed one by one, but **the gain is about the second of the pause, so a long history gains nothing.** The scan's gain does not show: the slices' messages may cost as much.
The slices cost the others about 13% more CPU time with 8 wiped. Their purpose cannot show on a loopback interface, which has no queue.
With syncs of 150 ms on every validator, one run restored 12,000 blobs in 5.5 s, or 7.5 times the nominal ingest, and no write failed.

**What stands in the way of the aim.** A wiped validator needs 120 us for a blob here and took 247 on separate machines, whose tunnel takes half of their two cores; 6,000 a second leave it about 170.
For 33, the default share allows 2,900 a second if each blob is decoded once, and 2,400 at 1.2 times. A larger share would delay the writes further. They also restore few fragments until 1.5 s after their last certificates.

## Not done

- The second pass on separate machines.
- The wiped validator still looks each blob up five times, and a long history makes each lookup a read of the disk, on the holders too.
- Requesters divide a repairer's share equally, so 33 that pretend leave a real one a 34th.
