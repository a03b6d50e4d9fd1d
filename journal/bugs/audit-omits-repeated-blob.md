# `audit availability` passed without a blob that an app posted repeatedly

**Found by** an independent test of the audit commands, with a retention and a paused validator. The audit exited with 0 and a `blob_count` of 0 beside an unavailable blob.

**Cause.** Only a blob's oldest certificate was kept, and it expired while the audit waited for the paused validator. Later pages took the blob for checked.

**Fix.** A page keeps each blob's latest certificate, and the next page skips only the blobs that were counted.

**Test.** `census_checks_a_repeated_blob_whose_earlier_certificates_expire_meanwhile`.

Another test found that bytes which repeat more than a page apart are checked and counted again. An exact count would need memory for every blob id, so the manual now defines `blob_count` that way.
