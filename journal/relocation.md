# Disk space after a refill

## Problem

The promise check with 10 validators at their nominal load ([promise-check-one-machine.md](promise-check-one-machine.md)) filled two disks of
2,560 MiB, minutes after their validators had recovered from a wipe. Their steady use was 1,650 to 1,850 MiB. On larger disks the peak was 2,919 MiB.

Repair appends old fragments to the same segments as new writes, and a segment expired with its latest record. So the whole refilled history stayed for a
further retention. By calculation, the documented 7 TB disk would have filled 2.5 days after a refill and refused votes for 11 days. Every earlier run had
disks far larger than its history, so none showed it.

## Options

| Option | Outcome |
|---|---|
| Document twice the disk | Rejected: every operator would pay for it all the time, and those who missed it would fail days after a recovery |
| A second log for repaired records | Not built. Replay, torn writes and the detection of lost locks all rely on one sequence of frames. It also helps only if repair proceeds in time order |
| Punch holes where records have expired | Not built. At 4 KiB alignment it frees about three quarters of a 16 KB record and none of a small one, and a scan reads zeros as a torn write |
| Append the live records of a partly expired segment again, and drop it | Kept. Copies are ordinary records, so replay is unchanged |

Each segment counts its bytes by time slot, so finding a candidate reads nothing. With a threshold of an eighth, up to seven bytes would be copied for each
that is freed; a quarter allows three. Segments now close after an hour at the latest, because records that are less than that age apart are never separated.

## Measurements

`cargo test -p certda-store a_refilled -- --nocapture`: a store on a memory disk with a retention of 240 blocks, refilled at 15 times its ingest. It is
deterministic. The copies below are over 11 retentions, and a block is two records.

| Variant | Order of repair | Peak, % of the steady size | Records copied |
|---|---|--:|---|
| No relocation | Oldest first | 165 | 0 |
| Copies share segments with new writes | Oldest first | 108 | 950, until the seventh retention |
| | Random | 109 | 5,157, and about 450 more in every retention |
| **Copies get their own segments** | Oldest first | 113 | 135, all in the first retention |
| | Random | 111 | 733, all in the first retention |

**Wrong guess:** that the copying would die out by itself. Each copy made the new writes beside it part of a mixed segment, so after a random refill it never ended.
A relocation now starts and ends with a new segment.

**The first version made small disks fill sooner.** On the check's disks of 2,541 MiB, the refill landed in one segment of 1.1 GiB. Three quarters of it
were copied before any was freed, so all six refilled validators filled their disks and stopped half done. The memory disk's segments of 128 KiB had hidden that.
A segment now closes at a 32nd of its disk, and a relocation starts only with free space for its copies ([at first twice that](bugs/space-is-not-freed.md)).

With that change, the same check passed on the same disks, whose use peaked at 2,179 MiB.

## Hazards

| Hazard | Remedy |
|---|---|
| A vote extends a promise between the read and the copy, so the index ignores the copy | The next step checks that the index has moved, and otherwise copies again |
| A reader looks a record up just before its segment is dropped, and would deny it | It looks it up again |
| Dropping a segment made its highest certificate the app's `last_expired` | Only a certificate below the horizon becomes that |
| A crash, or a tombstone without a checkpoint | The copies are synced before the segment is released, and a repeated scan skips what has moved |

## What remains

- A disk that is nearly full cannot relocate, and waits for whole segments to expire.
- The free space is measured once a second, so with under 40 MiB left, consecutive relocations can still fill the disk.
- On saturated cores it once moved only 6 MB/s. Steps that grow with their wait, and a normal priority, were built and dropped: beside 24 busy loops on two cores,
  all variants copied about 600 records a second, so that test did not reproduce the problem.
- The rate is fixed at 8 times the nominal ingest. A validator with a higher ingest frees the space late.

## Findings of the [reviews](independent-reviews.md)

- **Review 7, finding 8** (reproduced: 1 of 4,649 seeds). A state certificate that expired before its copy was committed counted as moved. It left the
  log without raising `last_expired`, so this validator could neither serve the state nor show its expiry. *Outcome:* Fixed: it is read again.
- **Review 7, finding 9** (by calculation). At 10,000 copies a second, a checkpoint that stalls for 5 s fills the backlog, which refuses votes.
  *Outcome:* Fixed: relocation pauses at half of the backlog.
- **Review 7, finding 10** (reproduced). No test failed without the condition on a provisional horizon. *Outcome:* Test added. Tests also fail without
  `confirm_copies`, `follow_record`, or the horizon's condition in `record_if_expired`.
- **Review 7, finding 11** (by the code). If a tombstone replaces a relocated segment and the process stops before a checkpoint, its changes to
  `last_expired` are lost, until a later state of the app expires. *Outcome:* Accepted. Only expired states are affected, and one validator's
  certificate suffices for a reader.
- **Review 7, finding 12** (by the code). An app that extends a promise between each read and its copy keeps the scan at that fragment. It needs a
  promise younger than the slack in a mixed segment, and must win every race. *Outcome:* [Fixed](bugs/space-is-not-freed.md).
- **Review 7, finding 13** (measured). The simulation seldom relocates: 13 records in the quick set, and 60 in 600 seeds. The mutation
  `release-without-copy` survives 3,000 seeds. *Outcome:* Ten store tests catch it, and so does the scripted `a_relocation_keeps_the_live_fragments_without_repair`.
- **Review 7, finding 14** (by the code). `writable_bytes` is up to a second old, and a released segment stays until a checkpoint. So consecutive
  relocations can copy 40 MiB against one measurement, and fill a disk with less free space. Votes are then refused until a checkpoint, or until
  expiry if a segment was half copied. *Outcome:* [Fixed](bugs/space-is-not-freed.md).
- **Review 7, finding 15** (by the code). Rollover is checked once a second, so a segment exceeds a 32nd of the disk by a second of writes. No test
  covers `compute_segment_bytes`. *Outcome:* Open. The condition on free space uses the actual length.

## Checked by the [reviews](independent-reviews.md)

- The review added a randomized store test, `relocation_model.rs`. A seed is 600 random actions: old and new records, renewals, copies that are
  committed late or never, clock jumps, failed writes, power losses and a full disk. An index rebuild follows. After the fixes, seeds 0 to 11,999
  pass, with 2.9 million records returned for copying. The test has one thread and flips no bits; fixed tests cover damage and a read during a move.
  (Review 7)

## Parameters of the implementation

Repair appends old records between new ones, which would keep them for a further retention. So once a quarter of a
segment has expired and the rest will outlast that closing age, its live fragments and certificates are *relocated*:
appended again, after which the segment is deleted. That reads at most 40 MiB or 10,000 records a second, and starts only with free space for the
segment's copies. It pauses while 30,000 records wait for a checkpoint.
At most three bytes are copied for each that is freed. A validator that repairs nothing copies nothing.
