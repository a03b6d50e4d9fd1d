# An old head of an ended key was never confirmed

**Found by** [the simulation](../simulation-release-0.3.md#an-old-head-of-an-ended-key).

**Symptom.** At most f validators store an app's head without the certificates of its ancestors. The head becomes old, and the app's key ends. The validators' heads then differ for ever.

**Cause.** The others can confirm the head only by completing its ancestors, and for an ended key that needs f + 1 claims (S20). The head had ended its holders' locks, so they claimed nothing, although they had voted.

**Fix.** A validator also claims a header if its unresolved votes link that header, hash by hash, to a stored certificate. The claim has the timestamp of its storage obligation, which S20 already required before a vote for an ancestor.
An unresolved vote alone would not do: a later head also turns a planted lock on a thief's header into one.

**Cost.** One more lookup in the index for each claim.

**Test.** `an_old_head_of_an_ended_key_is_confirmed`, with one ancestor and with three.
