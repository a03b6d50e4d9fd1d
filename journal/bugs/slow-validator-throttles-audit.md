# One slow validator throttled the availability audit

**Found by** an independent test that checked client histories, with one of four validators answering after 3 s.

**Symptom.** `audit availability --all` took 49.8 s for 1,000 blobs, and 5.6 s if that validator never answered.

**Cause.** Each batch of 64 blobs waited for every validator, with a new timeout.

**Fix.** A validator may take twice the quorum's time for a batch, plus a tenth of the timeout. Once its further delays add up to one timeout, it is asked only for a batch
in which a blob lacks k other holders. So no blob is reported as unavailable because a holder was slow. The same audit takes 11.1 s.

Concurrent batches were not built: a validator that answers them one at a time would keep the same delay.

**Cost.** A slow validator's other blobs count as `unanswered`, which lowers their holder counts. One that stays just within its allowance still adds 0.5 s to each batch by default.

**Tests.** `a_slow_validator_is_asked_again_only_for_a_blob_that_needs_it`, which fails without the fix, and `a_distant_validator_is_asked_for_every_blob`.
