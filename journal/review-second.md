# Second review of the code

A model that wrote none of the code read the validator, the store, the client's writer and reader, and most
of `certda-net` and `certda-core`, against S1 to S13 and P1 to P4. The auditor, the gateway, the command
line and the Reed-Solomon interpolation were not reviewed. The lesser findings come from reading alone.

## Defects fixed

Each has a regression test that fails without its fix.

| Rule | Defect | Fix |
|---|---|---|
| S13, S2 | Expiry took the first fragment's timestamp as proof of the time, and a refused proposal's fragment carries the validator's own time. On an empty disk, a clock that was ahead moved the horizon for good. With the clock corrected, the store dropped new fragments and certificates early | That timestamp counts only after a whole retention period without any certificate. Ignoring it altogether was rejected: a store without certificates would never expire anything |
| S13 | Expiry without a checkpoint freed only segments that a checkpoint of the same process covered. A validator that started on a completely full disk never resumed | The loaded checkpoint counts too, unless locks were lost: a tombstone could then hide the only sign |
| S11 | Eight peers could hold the shared 512 MiB with 64 MiB frames, sending 16 KiB every 20 s. Every `StoreFragments` above 64 KiB then waited for ever, and so did its connection | Fragment lists count only against their sender's 16 MiB. A larger proof waits at most 10 s |
| P4 | 32 apps could do the same to every other app's blobs above about 2 MiB | Each app has one large frame outside the shared budget |

The last two raise the worst case of memory: by 16 MiB for each dishonest peer, and by one fragment for
each app. Their tests call `Admission` directly; no run over sockets was made.

## Libraries

| Library | Checked in its source | Result |
|---|---|---|
| blst 0.3.17 | `sig_validate(_, true)` and `key_validate` refuse infinity and points outside the subgroup. `deserialize` does not, and refuses a compressed encoding of 96 bytes | The aggregator checks the subgroup of each sum that it accepts |
| lsm-tree 3.1.14 | An ingestion syncs its table, the version file, `current` and their directories before it returns | `write_batch` is atomic and durable. The library's comment says that `PullDown` serves only its own tests, so review it at each upgrade |

For the other libraries only the calling code was read. Fragment lengths are positive multiples of the
erasure engine's 64 bytes. The TLS verifier compares the pinned key and checks the handshake signature.
Direct writes are aligned in offset, length and memory, and a failed sync of the log is final. A job runs
to its end when its future is dropped, which the write-ahead log and `report_lock_loss` rely on.

## Lesser findings

1. `report_lock_loss` makes only its first caller wait for the mark. A second caller can append a
   certificate that hides the evidence, and a crash before the mark is synced then restarts under S9. Fixed.
2. `prepare_fragment_record` and `decide` each check the vote window. A timestamp that enters the window
   between them gets a vote, while the fragment's record is up to one clock allowance older. The
   certificate's arrival renews the promise; otherwise it uses up the margin of expiry. Fixed.
3. A store that sees no certificate for a whole retention period still trusts its first fragment's
   timestamp. A store with lost locks that starts on a completely full disk still needs its operator. Fixed.
4. Eight dishonest validators can still keep proofs above about 4 MiB from being certified, and each such
   proof stalls its sender's connection for 10 s. Fixed: see [large-proofs.md](large-proofs.md).
5. A dishonest validator can fill a peer's disk slowly. `SubmitCertificate` appends a known certificate
   again, and `ProposeInvalidEncoding` appends its fragment again while it withholds the certificate. Only
   the peer's request and byte rates bound this. Fixed.
6. An anonymous reader that takes its responses slowly holds its lane's 32 MiB and four bulk reads, which
   delays the other sources of that lane, a sixteenth of all addresses. Fixed: see [slow-clients.md](slow-clients.md).
7. A dishonest peer can keep renewing a lease on a range of certificates. That delays a full comparison,
   during which the validator answers `CatchingUp`. Fixed: see [repair.md](repair.md#leases).
8. A state below the head reads as `NotFound`, not `Expired`, if none of the first q answers has an expired
   certificate at or after it. `last_expired` is not repaired, so this needs q recently replaced or lying validators.
   Fixed: see [review-auditor.md](review-auditor.md).
9. A group that was partly written to a full disk is written again to the next segment. After a crash
   before the checkpoint, the repeated counts can look like lost locks, which costs a full pass. Fixed.

## Lesser findings, fixed later

Each was reproduced first: its test failed before the fix. The tests are in `certda-store`'s `expiry.rs` and
`capacity.rs`, and in `certda-validator`'s `catch_up.rs`, `voting.rs` and `repetition.rs`.

| Finding | Fix | Rejected, or still true |
|---|---|---|
| 1 | Every caller waits until the mark is durable | Writing the mark on every call could set it again just after the full pass had cleared it |
| 2 | A proposal that was outside the window when its fragment was recorded is refused. Its retry needs no upload | |
| 3, the clock | Until the first certificate the horizon is provisional. That certificate resets it, and an earlier fragment lowers it. The cache of recent fragments is cleared then, or a vote could rely on a deleted one | Never expiring without a certificate: a disk full of uncertified fragments would have no room for the first one |
| 3, the full disk | Deleting the anchor records a lock loss without any free space, so expiry may then hide the other signs | A reserved file could be taken by another process once released. Rebuilding a lost index still needs room |
| 5 | A peer's certificate that is stored or expired, and is no new head, is neither verified nor stored. A repeated proof renews the promise on the stored fragment | A repetition still adds a promise of 70 bytes, instead of 4,481 in the test, because the vote has a new timestamp (S2) |
| 9 | The replay recognizes a group that starts again in another segment, and forgets the first attempt's missing frames | The simulated disk wrote all of a group or nothing, which hid this. It now writes the blocks that fit |
| A tombstone's rename fails for lack of space | The segment was deleted, and any restart before the next checkpoint reported lost locks. It is now emptied, and the rename is repeated | A crash between those two calls still costs a needless full pass |

The last test passed before its fix at first: its simulated power loss usually undid the unsynced deletion. It now
includes a plain process kill.

## Changes to tests and checks

| Change | Verdict |
|---|---|
| `the_scrub_checks_merkle_proofs` (8c93cfb) | Confirmed, and stricter. It still requires the damage to be found and the fragment withheld, and adds the damage count and the listing once a certificate arrives |
| `damage_in_the_tail_is_a_loss_only_for_a_lock` (8c93cfb) | Confirmed: it compares the exact list under the new rule, and its assertions on lock loss and on the damage count are unchanged. It no longer observes `identify_fragment` during a replay. Restoring a damaged uncertified fragment is now the full comparison's job, which the simulation's `BitFlip` exercises and no directed test does |
| Attack sizes from 16 bytes (8c93cfb) | Rejected: it narrowed the workload of every attack. f5f3835 has reverted it |
| `MIN_UNIQUE_BLOB_BYTES` (f5f3835) | Confirmed, and as strict. Two empty blobs are one blob, so the vote was correct. The checker is unchanged, and the other attacks draw from 0 again. Seeds that failed on an earlier commit draw other runs now, so their passing proves nothing by itself |
| [fault-tests.md](fault-tests.md) | It records no weakened check, and the wait in `lost-lock` makes that attack stronger. Its lighter runs are not replacements, as it says: the failed `byzantine` run with 100 apps and `wipe-all` run with 20 apps stay open until they pass at those loads |
