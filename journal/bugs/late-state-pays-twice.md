# A late state paid for its blob again

**Found by** an independent stress test.

**Symptom.** An app at 83% of its quota posted each state 24 s after its blob. Beside other apps' traffic, 13 of 185 writes failed with 429.

**Cause.** A proposal without a fragment was charged its blob's size whenever the blob had left the cache of recent fragments, which all apps share.

**Fix.** The quota pays only for a new copy, which a retention needs when the state is over 10 minutes (or an eighth of the retention) late.
The charge also kept 150 bytes from loading a fragment of 32 MiB again and again, so the loaded bytes now count against the accumulating
allowance of twice the quota. Answering from the index alone was rejected: the validator would vote for a fragment that it has not checked.

**Tests.** `a_late_proposal_does_not_pay_for_its_stored_blob_again` fails without the fix. The attacks are
`repeated_loads_of_a_stored_fragment_are_limited` and `a_new_copy_of_a_stored_fragment_pays_its_size`.
