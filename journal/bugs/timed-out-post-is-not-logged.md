# The documents promised that a timed-out post would be certified

Found by an independent test of the clients.

**Symptom.** A post exited with 3 in an outage. The next post took its sequence, although the documents said that it would finish the first one.

**Cause.** A writer reads the head from a quorum before it builds a header, so a post that times out there logs nothing.

**Fix.** Only the documents changed: the outcome is unknown in both directions, and a retry decides it. Without a current head there is no header to log, and a process can
be killed before its first write too. The post was never acknowledged.

**Test.** `a_dropped_call_that_is_not_retried_is_a_gap_after_30_seconds` shows that such a call leaves its sequence free.
