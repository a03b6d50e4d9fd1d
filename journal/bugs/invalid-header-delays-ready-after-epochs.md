# A validator stayed in its comparison beside an invalid encoding (open)

**Found by** seed 1391177 of the simulation, which combines changes of the retention with long outages. A later commit can shift its timing.

**Symptom.** With six validators in epoch 14, one is not `ready` 300 s after the faults have ended. It waits for four peers "to resolve their earlier votes". No other check had failed by then.

**What the trace shows.** The validators keep trying to complete headers of a dishonest app that posts invalid encodings. `RenewProof` gets `MissingFragment` for two blobs, and `Complete` then gets `Overloaded` or `Locked`.
All six also keep asking each other to confirm one old certificate, and the sampled answers have no copy.

**Cause.** It is not established. The likeliest is that the proof's certificate has become old or has expired, so that it can be neither confirmed nor renewed, while the attempts are never given up.

**Test.** There is only the seed.
