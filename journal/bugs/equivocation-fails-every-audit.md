# One equivocating app made every availability audit report lost data

**Found by** the promise check, in 60 of 60 audits. The check had then been loosened to accept it.

**Symptom.** Each audit waited 30 s and exited with 3.

**Cause.** A state that is pending on its app's rival headers was treated like one that is pending for lack of answers.

**Fix.** It is listed in `contested_states`, and gives exit code 5 with a proof of equivocation, or 6 for a header and its replacement. With a proof nothing is awaited.
Exit code 0 was rejected: one of the rivals may have a hidden certificate, and no audit may pass without an acknowledged write.

The promise check now requires that result of an app that signed rivals, and refuses it for any other. Its [other exceptions](../promise-check-pending-states.md) are narrower too.

**Test.** `census_reports_rival_headers_as_the_result_of_their_app`.
