# An added app with a large log waited for other apps' large uploads

**Found by** an independent test of the gateway.

**Symptom.** An app was moved into a running gateway while slow uploads filled the budget of large bodies. Its small blocks got 429 until they ended.

**Cause.** `reserve_log` reserved an unread log as one body of its file's size. A log file never shrinks, and holds many blocks, most of them certified.

**Fix.** The gateway first reads a log above 1 MiB without keeping its blocks, and then reserves only the pending ones, each in its own size class.
These reads share 32 MiB of the base memory, and a larger log is read alone.

**Cost.** Such a log is read twice if it has pending blocks. As in a reload, its certified blocks are outside the budgets during the second read.

**Tests.** `slow_large_uploads_delay_no_small_blocks_of_an_added_app_with_a_large_log`. `an_unread_log_reserves_more_than_the_blob_limit` used a file of 3 MiB of zeros,
which needs no memory. It now has three pending blocks of 1 MiB, and the same assertion.
