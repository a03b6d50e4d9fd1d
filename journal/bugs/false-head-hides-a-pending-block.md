# One validator's head hid an invalid pending block

**Found by** an independent review of the [fix of `check-pending`](check-pending-omits-a-hidden-header.md), which introduced it. No release has it.

**How it showed.** A dishonest validator showed a hidden state as its head, to readers only. `check-pending` listed no block and exited with 0, while the replay waited. After the invalid block had expired, a later state became final in the settlement contract.

**Cause.** The command dropped each listed header at or below the head. One answer suffices for a head, and readers relay none, so the correct validators never certified its ancestors.

**Fix.** It reads the block of every listed header. The listing itself omits a header once a quorum's heads have reached it.

**Cost.** A run may read a few blocks that were certified meanwhile.

**Test.** `a_pending_block_is_read_although_one_validator_shows_a_later_head`.
