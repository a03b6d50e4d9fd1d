# A repeated post did not restore a block whose certificate was lost too

Found by an independent test of the forced recovery.

**Symptom.** Two of four disks were lost with a pipelined window's certificates and fragments. The runbook's repeated posts got 503, and uploaded nothing.

**Cause.** A repeat read its certificate before it checked the blob. The validators need the blob to certify that header again, so each waited for the other.

**Fix.** If the read takes a quarter of the remaining timeout, the repeat restores its blob while the read continues.

**Cost.** Without the certificate the writer cannot detect a conflict, so a conflicting post may store its blob and pay quota for it.

**Test.** `a_repeated_post_restores_a_block_whose_certificate_is_unavailable`.
