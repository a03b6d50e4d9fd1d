# Concurrent ranges preempted each other for ever

**Found by** an independent test of the clients. Six readers of 16 MiB blocks at 2 MiB/s got no block in 60 s. Eight fast readers of 512 KiB blocks got 2% of a 100 Mbit/s link.

**Cause.** Each range reserved its whole read-ahead, so three to five fitted. The next one preempted the oldest after 2 s. A slow client was then disconnected within its frame, and started that block again.
On a narrow link the range dropped its batches before they arrived, and their fragments delayed the next range's.

**Fix.** A range waits only for 2 MiB or one block, and reads ahead in memory that is free. A preempted range finishes the block that is arriving.
If its client is slow, it releases its memory within the frame, reads that block again when the client has caught up, and sends the rest.
Never preempting a range before the end of a frame was rejected: a client at 64 KiB/s would keep a large block's memory for minutes.

**Cost.** While memory is short, a slow client's block is read again for each turn. The connection is still closed if that read fails, or returns another proof of an invalid encoding.

**Test.** `a_range_that_is_preempted_within_a_frame_continues_there` and `eight_ranges_wait_for_slow_validators_without_preempting_each_other`. On a narrow link, `concurrent_replays_of_one_reader_share_a_narrow_link` covers the shared read-ahead.
In the independent test's scripts, the six readers get all their blocks in 27 s, and the eight get 10.8 of 12 MB/s.
