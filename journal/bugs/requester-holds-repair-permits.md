# A requester held every repairer's permits

**Found by** an independent stress test.

**Symptom.** Two Byzantine validators of 7 asked for the repair of an invalid blob, and ignored the certificate that came back. A restarted
validator that needs 3 s was still `repairing` after 240 s.

**Cause.** The repairer waited for the requester's answer, 5 s for each listed blob, while it held one of two shared permits. A request for
an abandoned upload held a permit too, for the 10 s that the repairer waited for silent holders.

**Fix.** The permit is released before certificates are forwarded. A peer's request is served only for blobs whose certificate the repairer has,
and so for blobs with `k` correct holders. A limit of one permit for each requester was rejected: two liars would still hold both.

**Cost.** A blob whose certificate only the requester has waits for anti-entropy, or for the requester's own attempt.

**Tests.** `a_requester_that_ignores_forwarded_certificates_delays_no_other` took 34 s instead of 5 s without the fix, and
`a_request_for_an_abandoned_upload_waits_for_no_silent_holder` 10 s instead of 0.
