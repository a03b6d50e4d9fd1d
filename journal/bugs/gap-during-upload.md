# The gateway reported a gap during its predecessor's upload, and real gaps too late

Found by an independent test of the gateway.

**Symptom.** While sequence 0 uploaded for 4 s, sequences 1 to 7 got 409 `sequence_gap`. With sequences 1, 3, 5 and 7 alone, the gaps came after 4, 8, 12 and 16 s,
where 4 s is the documented limit.

**Cause.** A write entered the writer once its predecessor had memory, and the writer knew nothing of the upload. And a write started its
wait for a missing predecessor only after every earlier write had ended.

**Fix.** Bodies still arrive concurrently, but a write enters the writer only after the earlier bodies have arrived. The wait for a missing predecessor starts at
the write's arrival. A write takes memory only after all earlier writes have theirs, which now includes a retry that arrives behind it.

**Cost.** Later writes hold their memory during a slow upload, within their app's share and the queue timeout.

**Tests.** `a_write_waits_for_the_bodies_of_all_earlier_writes`, `the_waits_for_several_missing_sequences_overlap`,
`a_write_waits_for_the_upload_of_its_predecessor`.
