# A lost blob failed another call for its sequence

**Found by** an independent reading of the writer.

**Symptom.** A state whose blob was lost got a final error, and so did a waiting call with a fresh block for the same sequence.

**Cause.** The writer failed every call at that sequence.

**Fix.** It fails only the call that was sent. There is no cost.

**Test.** `a_lost_blob_fails_no_other_call_for_its_sequence`.
