# A fence from a wrong clock outlasts the correction

**Found by** an independent test of field conditions.

**Symptom.** An app fails over while its clock and one validator's are 8 h ahead. After the correction that validator is `ready`, and refuses the app's states with `Fenced`.
With f others down, the chain halts until the fence's time.

**Cause.** A validator checks a denial's timestamp only against its own clock, and its fence never falls. No timestamp is then both above the fence and in the vote window.

**Fix.** A validator ignores a fence that is more than the clock allowance ahead of its clock, which covers stored fences too. With [intents](../intents.md), a failover asks for no
denials in the first place.

**Test.** `a_validator_votes_again_once_its_clock_is_corrected`.
