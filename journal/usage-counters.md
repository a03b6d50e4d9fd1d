# Counting each app's blobs and bytes

## Problem

Billing needs each app's certified blobs and bytes, blobs without a state included. A certificate does not state the size, a blob can
have many certificates, and a validator's index held neither the size nor the app of a blob.

## Decision

**What is stored now, not a running total.** A wiped validator cannot learn what has expired, so running totals would differ for ever, and
after enough wipes the median would be wrong. The unexpired certificates are what repair restores, so a count over them converges.
For the same reason a proof counts instead of its invalid encoding: repair restores only the proof.

**One counter for each app and 32nd of the retention.** The blob's entry gains its size and the slot that counts it. A later certificate
moves it to a later slot, and expiry drops whole slots. The entry does not gain the app id, because every record that changes the count has it.
Slots round down, so that nothing is counted that the inventory lacks.

**The median of `q` answers.** It has `f` answers on either side, so it lies between two correct ones. A validator answers only once it has compared its inventory and repaired what it lacked.
Count and bytes have separate medians, so during writes they can come from different validators.

## Options that were rejected

| Option | Why not |
|---|---|
| Scan the index for each request | Linear in the history, for an anonymous caller |
| Subtract a blob when the sweep removes its entry | The sweep lags by about a fifth of the entries, and differently on each validator |
| Subtract when its certificate leaves the inventory | The inventory would need the blob id: 32 incompressible bytes on 123, and a lookup for each expiry |
| Derive the size from the fragment's length | Padding makes it inexact |
| Count old blobs during the scrub | No added reads, but a pass takes up to a day |

## Measurements

`store_benchmark` with 1,000,000 blobs of 8 bytes, one run each. Real sizes compress less than these equal ones.

| Case | Result |
|---|---|
| Index bytes a blob | 123 at `8c8d821`, 125 with the counters; 129 and 137 right after a migration |
| The pass over version 1 entries, without pauses | 115 s and 145 s on a loaded machine, or 0.12 to 0.15 s of each maintenance call |

A validator makes one such call a second, so it reports usage about 16 minutes after an upgrade for each million blobs.
