# One large block blocked its chain

**Found by** an independent test of the protocol.

**Symptom.** With a retention of 2 minutes, a block that cost 56 s of the quota got 429 for ever, and so did `synchronize`.

**Cause.** `Prepare` was admitted at any size, and its debt then refused the block's own `Propose` until the call timed out. The retry's takeover waited for that debt,
by which time the fragment needed a new copy. That was charged again, and refused the next `Propose`. A repeated `Prepare` was also charged in full.

**Fix.** A request for a recent fragment of the same app that needs no new copy is neither charged to the byte quota nor refused for its debt.
A state that follows its upload costs no bytes. Any other such request makes the validator read its fragment, and stays limited by the allowance of twice the quota for that work.
So the block is certified at once, and the next blob waits.

A takeover that comes after an eighth of the retention, or 10 minutes, still pays for a new copy, because it starts a new retention. Each renewal admits one state of its blob in any byte debt, or the debt for the renewal would start the cycle again.

**Rejected.** Exempting every prepaid state would let 128 tiny blobs pay for 128 loads of the largest fragment.

**Cost.** An app has its certificate before its quota has paid for the block, as it always had for a blob.

**Tests.** `the_debt_for_a_block_delays_the_next_blob_and_not_its_own_state`, `a_renewal_admits_one_state_in_any_byte_debt` and `a_repeated_upload_does_not_pay_for_its_blob_again_and_is_limited`.
