# A validator charged an app for its own outage

**Found by** the design review of completion, and shown on real processes by an independent test.

**Symptom.** A validator was cut off for 330 s while an app posted at 94% of its quota. With another validator down, the next write took 29 s.

**Cause.** Repair is charged, because an app with liars can otherwise have each validator admit other blobs. The bucket for that held 120 s.

**Fix.** The bucket accumulates from the validator's start, for up to a retention (`admission/allowance.rs`). Whatever a running validator
missed of an app within its quota is therefore covered. Repair after a start was free already. In return, all other charges now count against
that bucket too, so its long-term bound is twice the quota instead of three times.

**Cost.** An app that left its quota unused can, with liars, spend twice that amount later, at up to `k` times its rate. Charging as of
the certificate's timestamp would not prevent that, because receipts certify a blob at any timestamp that the app signs.

**Test.** `a_validator_that_repairs_ten_minutes_of_an_app_at_its_quota_keeps_voting_for_it` had a debt of 153 s without the fix.
`selective_completions_with_certificates_do_not_multiply_the_quota` is the attack.
