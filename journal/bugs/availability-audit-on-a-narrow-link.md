# An availability audit on a narrow link reported stored blobs as lost

**Found by** running every transfer behind 10 Mbit/s. With 16 healthy validators, the audit exited with 3, and reported all 565 blobs as unavailable.

**Cause.** It asks all validators for 64 fragments at once, and gave each response 5 s. On the shared link they all took longer, and a validator that has timed out is not asked again.

**Fix.** The timeout does not run while more than `f` validators are awaited and bytes arrive. The rest then get as long again, if they keep sending. A connection that the full link resets is asked again.

**Cost.** On such a link, slow liars can double the duration of a batch, until they count as slow.

**Test.** `an_availability_audit_counts_the_holders_that_share_a_narrow_link`.
