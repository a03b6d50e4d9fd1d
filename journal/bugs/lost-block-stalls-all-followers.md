# One lost block stopped `--all --follow` for every app

**Found by** an independent test of the audit commands.

**Symptom.** Other apps' blocks were not exported while one app's block stayed unavailable.

**Cause.** A batch retried its block for ever, while that app's later batches held the whole shared buffer.

**Fix.** Batches no longer retry. A follower drops its replay when a second attempt at its next block has failed, asks for that one block until it arrives, and then reads ahead again.
The first version waited for the timeout, and so did the other apps. The block is still reported only after a timeout.

**Cost.** After two failed attempts at a block that then arrives, the read-ahead is downloaded again.

**Test.** `follower_reports_a_lost_block_and_leaves_the_buffer_to_other_apps`.
