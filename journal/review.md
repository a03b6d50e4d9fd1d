# Independent review of the code

The reviewer, a model that wrote none of the code, read core, store, net, validator, and the client's
writer and reader against S1 to S13 and P1 to P4. It did not read the gateway, the command line or the
client's auditor. All findings come from reading. Those with a test were then reproduced: the test failed
before the fix.

## Fixed

| Finding | Fix | Test |
|---|---|---|
| The first fragment's timestamp was evidence for the expiry clock, but a refused proposal's fragment is dated by the validator's own clock. A new validator with a clock ahead saved a horizon in the future, and later voted for fragments that it dropped within seconds (S2, S13) | A fragment counts only after a whole retention period without a certificate | `tests/store/expiry.rs` |
| Eight peers that never finished a frame of the largest size held the shared frame budget, so no repaired fragment was read | Fragment lists bypass that budget | `admission/tests.rs` |
| Large metadata responses waited for their lane's budget in any number, already in memory | At most 16 wait in a lane; others get `Overloaded` | `admission/tests.rs` |
| A reader's lane was an unkeyed hash of its address, so one slow reader stalled the same sixteenth of all addresses on every validator | The hash has a secret key | `admission/tests.rs` |
| A peer could replay a valid certificate 1,000 times a second, each a pairing, a log record and a sync | Each costs 50 requests | none |
| 32 dishonest apps with unfinished frames could hold the apps' shared 512 MiB, and block other apps' large blobs | Each app has one large frame of its own | `admission/tests.rs` |
| A validator could repeat an invalid-encoding proposal and withhold its certificate, so that each repetition stored a fragment | 256 KiB of proofs a second for each peer | `admission/tests.rs` |

A clock that was ahead for a whole retention period, on a store without any certificate, still moved the
horizon for good. That is [fixed too](review-second.md#lesser-findings-fixed-later).

The first test passed before the fix at first: the horizon reaches the disk only with a checkpoint, which
the test had not forced.

## Open, not reproduced

- Slow anonymous readers with addresses in all 16 lanes can stall fragment reads for other clients.
  Reproduced and fixed since: see [slow-clients.md](slow-clients.md).
- A peer that lists invented certificate keys holds the lease on that time range for 5 s. Colluding peers
  can delay a full comparison by taking it in turn. Fixed since: see [repair.md](repair.md#leases).

## Checked and found sound

- **blst.** Keys and certificate signatures are checked for infinity and the subgroup. Votes are checked
  as a sum, and singly after a failure. Pairs with infinity stay out of the Miller loop. Batch weights are
  128 bits from a fresh seed. Possession is proved in its own domain.
- **Erasure code.** Fragment lengths are positive multiples of 64 bytes and checked before decoding.
  Indexes are distinct and in range. The verdict compares roots, and reuses a leaf only for equal bytes.
- **Voting (S2 to S4).** The decision and the append share one guard. The vote leaves after the sync and a
  second check for lost locks. A failed sync is final. No lock is held across an await except async ones.
- **Catch-up (S8 to S10).** Answers are synced before they count, and only app-signed locks are adopted.
  `2f + 1` peers also suffice when `n` is not `3f + 1`. A certificate cannot frame a validator as having
  lost locks, because it holds only real votes, whose locks were synced.
- **Power loss.** A torn last group is no lock loss: a loss counts as damage only if no sector of it is
  zero or a later group follows it. A restart opens a new segment. Segments, the mark and its anchor are
  synced with their directory. This assumes atomic 512-byte sectors, since a commit rewrites the last block.
- **lsm-tree 3.1.14.** Its source syncs each table, each version file, `current`, and their directories.
- **Expiry.** With a certificate stored, neither a jumped clock nor one party advances it.
- **Reads (S1, S7).** Denials need a finished comparison, sampled before and after the lookup. `Expired`
  needs a verified certificate.
- **The writer's log.** A header is signed only after its sync, a failed write never targets the last good
  slot, and the write of a dropped future ends before the next begins.
- **rustls and tokio.** TLS 1.3 only, the pinned key is compared and its signature verified, resumption is
  off, and authentication signs the exporter. Requests run to completion after their connection closes.
