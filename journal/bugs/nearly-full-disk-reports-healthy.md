# A disk that was too full for the next block reported healthy

**Found by** an independent test of the operator's tools. With 190 KB left, every post of 512 KiB failed, and `certda status` exited with 0.

**Cause.** Maintenance cleared the error every second if 16 KiB were writable.

**Fix.** The store remembers the largest append that did not fit, and the validator reports a full disk until that much is writable. Smaller appends still succeed, since
certificates move the expiry that frees the disk.

**Cost.** A validator that could store small blobs reports a problem after one large blob did not fit.

**Test.** `a_disk_that_is_too_full_for_a_refused_append_is_reported_until_it_has_room`.
