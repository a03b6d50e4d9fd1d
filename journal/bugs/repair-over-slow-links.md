# A large blob was never repaired over slow links

**Found by** calculation. The documentation listed it as a limit.

**Symptom.** A blob of 64 MiB needed a downlink of 54 Mbit/s. Below that, a validator with a new disk never got its fragment.

**Cause.** A repairer had 10 s for each read, and less for the last f responses, at every retry.

**Fix.** A validator that falls back to repairing itself doubles a blob's timeouts after each read that timed out, up to 32 times. Reads for a peer keep theirs, so
no peer can hold a batch permit for longer.

**Cost.** After a long outage of more than f validators, one own batch can wait up to 320 s for a silent one.

**Test.** `a_large_blob_is_repaired_over_slow_links`, which fails without the fix.
