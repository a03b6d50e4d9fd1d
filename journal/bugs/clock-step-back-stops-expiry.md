# After its clock was briefly behind, a validator of an idle network expired nothing

**Found by** an independent test of the clock fixes. One clock was a year behind for 3 s. Four retention periods later that validator stored 1.26 MB, and the others under 2 KB.

**Cause.** [An earlier fix](horizon-stays-in-future.md) makes a certificate ahead of the clock stop being evidence of time. Under a slow clock that is every certificate, and only a new one restored the evidence.

**Fix.** A stored certificate is evidence again once both the agreed time and the own clock have passed it. So one clock still cannot advance expiry.

**Cost.** With a retention, one more index seek in each maintenance call.

**Test.** `an_idle_validator_expires_its_data_after_its_clock_was_briefly_behind`.
