# After a long outage, a busy writer never recovered

**Found by** a test of every call over round trips of 300 ms and 1.5 s, with f validators paused.

**Symptom.** A gateway started during an outage of 35 s. An app that posted five blocks a second and retried them got only 503 until the test ended, 90 s after the
quorum's return. At 1.5 s, so did an app at one block a second.

**Cause.** Recovery runs until the deadline of the oldest waiting call. Once calls had waited for a whole timeout, each attempt had only the interval to the next
call's deadline, which was shorter than its round trips.

**Fix.** A failed recovery also fails the calls with less than half of their timeout left, so the next attempt has at least that half.

**Cost.** Those calls get their error up to half a timeout earlier.

**Test.** `a_writer_under_load_recovers_after_an_outage_above_the_timeout`.
