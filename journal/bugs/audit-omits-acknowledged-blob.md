# `audit availability --all` passed without an acknowledged blob

**Found by** an independent test of the core.

**Symptom.** An audit that began just after a blob post had a complete listing without that blob.

**Cause.** A writer submits a blob's certificate a second later, or never if it crashes. The audit waited for locked states only.

**Fix.** `GetUnresolvedAge` is public, and `--all` waits until a quorum has resolved its votes from before the audit.
That cost 3 to 5 s on four idle validators. The wait has 2 minutes more than the timeout: otherwise an abandoned upload beside a silent validator would fail every audit.
A vote that stays undecided does not fail the audit, since any app could cause that; `certda status` shows it.

**Test.** `census_waits_for_an_acknowledged_blob_whose_certificate_is_not_submitted`.

**Cost.** Two independent tests found that `--all` now exits with 3 while more than f validators run the previous release, which refuses the request. The audit cannot know its listing
to be complete there, so the result stays, and the changelog has the validators upgraded first.
