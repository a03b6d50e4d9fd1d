# A stalled segment directory took the threads of all disks

**Found by** an independent test of the store, and by a review of the design.

**How it showed.** After 16 reads of a segment directory whose reads hung, the validator answered no read of any disk, and its repair never started. It kept voting, and `/health` was 200.
A recovering peer's reads took the background threads in the same way, which ends checkpoints. A directory that was stalled at a start blocked that start.

**Cause.** A system call cannot be cancelled, and all disks shared the pools that made them. Detaching the directory only kept out later calls. The earlier test used `fsfreeze`, which blocks no read.

**Fix.** Every operation on a segment directory, the close of a file included, runs on threads of that directory (`disk/threads.rs`). Its caller waits 2 s for a read, plus 2 s for each 4 MiB,
and 30 s for a write or during the start. While an operation is overdue, no other starts and all callers fail at once. That bounds the threads, and keeps an abandoned rename or removal in order.

A limit on the concurrent reads of each directory was rejected: it needs a share of every pool for each of many directories, and leaves the scrub and the relocation blocked for good.

**Cost.** A read of a moved segment changes threads three times, and a transfer copies each step once more in memory. A disk that needs over 2 s for every read counts as failed.
The data directory is not isolated, since the validator cannot work without it.

**A slow directory.** An independent test delayed each read of one directory by 1.5 s, which no timeout catches. With 48 readers of its blocks, 8 reads of the working disk took 1.6 to 10 s, and one failed. No warning appeared.
Each waiting caller holds one of the 16 read threads. So at most 12 now read records of one directory. Once a read of it has taken over 0.5 s (plus 0.5 s for each MiB), at most 4 do,
and further ones are refused as overloaded, so that their readers turn to other validators. The directory then has a `problem`. The limit covers only reads of records, so the checks and the transfers that retire that disk continue.
A queue for each directory, before the read scheduler, would refuse nothing. It was not built, since a request can name blobs of many directories. Four slow directories can still take all threads.

**Tests.** `a_slow_directory_leaves_read_threads_to_other_disks`, `reads_of_a_stalled_directory_release_their_threads_until_it_fails`, `a_stalled_segment_directory_does_not_block_a_start` and `a_start_waits_for_a_directory_that_is_slower_than_the_read_timeout`.
