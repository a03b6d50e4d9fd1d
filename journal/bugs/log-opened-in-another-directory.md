# A write was logged in another app's directory

Found by an independent test of the gateway.

**Symptom.** An app was moved out of a gateway during an upload, and another app was moved to its path. The write was logged in the new app's directory, whose
writes then failed with "it belongs to app ...".

**Cause.** The lock is on the directory's descriptor, but the log's files were opened by path, at their first use.

**Fix.** They are opened with `openat` on the locked descriptor. It costs nothing.

**Test.** `a_renamed_app_directory_keeps_its_log_and_needs_no_denials`.
