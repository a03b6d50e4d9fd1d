# A lower quota left a header pending for as long as the debt lasted

**Found by** an independent test of the operator's tools.

**Symptom.** After `certda app publish` of 1 KiB/s for an app that was writing blocks of 512 KiB, `head` and the audits of all apps exited with 3.

**Cause.** The grant and a block reached the validators in different orders. Two were then 500 s in debt and refused the next header, and two locked it.
Past 60 s of debt, a voter refused every completion that needed a new lock.

**Fix.** A lock costs one request, so only debt in requests refuses it. In byte debt, the header's blob must pass the same checks as a blob alone:
`k` claims, and a certificate for the peer's previous one.

**Rejected.** A poll for `f + 1` locks in any debt would let liars and one correct validator add headers, and so multiply the quota of requests.

**Cost.** An app in byte debt can have liars complete headers on blobs that `k` validators claim, up to its quota of requests.

**Test.** `a_header_is_completed_on_voters_in_byte_debt`.
