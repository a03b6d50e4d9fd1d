# Slow downloads gave every other blob read 429

**Found by** an independent test of the gateway.

**Symptom.** Twelve downloads of 32 MiB at 128 KiB/s refused reads of 512 KiB. Reads of a half-uploaded large blob held memory in the same way.

**Cause.** All sizes and clients shared one budget, in arrival order, and a holder kept its memory for as long as its client or its timeout chose.

**A fix that was not enough.** Blobs above 1 MiB may use three quarters of the budget. One client could still fill that share.

**Fix.**

- A download is sent in copied chunks of 256 KiB, one at a time. After 2 s, a waiting read can preempt it: it drops the blob, and reads it again when its client
  has taken the last chunk. The minimum rate counts across chunks, and not during such a pause.
- A read whose attempt found too few fragments can be preempted too, and gets 429. Half of the large share is exempt, so that reads finish on a slow link.
- Each client address has one waiter in a budget's queue. Its resumed downloads wait in the same turn as its new reads, so overload refuses new reads instead of
  pausing more and more downloads.

**Rejected.** Closing a slow download would fail honest clients. A fixed share for each address would limit all clients behind a proxy together. Temporary files
would need a budget of their own.

**Cost.** One more copy of each response. While the budget is full, a slow download pauses, and its blob is read repeatedly. Two reads of a proof may
differ, so a preempted proof download is closed. Clients behind one proxy share a turn.

**Tests.** `stalled_large_downloads_leave_room_for_small_blobs`, `slow_downloads_of_one_client_refuse_no_other_large_read_and_still_finish`,
`reads_of_a_blob_with_too_few_fragments_refuse_no_other_large_read`, `an_address_waits_for_one_of_the_queued_reads_of_another`.
