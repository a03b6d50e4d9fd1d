# One app delayed the start of a stream of chosen apps

**Found by** reading, and reproduced by an independent test of the streams.

**Symptom.** A stream of two apps was opened in an outage. One app then withheld a state, and the other's event was 5.4 s late, against 0.02 s without that. Beside an app that more than f validators had suspended, the stream did not start at all.

**Cause.** The id needed a sequence for each app, so no app began before all lookups and searches had ended.

**Fix.** An app's part of the id can be `s` and a time. When the lookups fail or take 5 s, each app without a sequence starts from the time of the opening, and searches for its first sequence by itself.

**Cost.** Beside a suspended app the response still takes 5 s, and the other apps may then begin with up to 40 s of earlier states. Release 0.3.0 refuses such an id.

**Test.** `an_app_without_a_known_start_delays_no_other_app_and_resumes_without_a_gap`.
