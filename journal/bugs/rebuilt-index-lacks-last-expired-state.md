# A rebuilt index lacks each app's last expired state

**Open. Found by** an independent test of the store. All four validators lost their indexes at once, which is no lock loss. An app whose blocks had all expired then posted a new one.
`certda audit replay` reported its sequence 0 as unavailable instead of expired.

**Cause.** The last expired certificate of each app is only in the index, and not in the [copy of the locks](corrupt-index-is-lock-loss.md). A rebuild fetches it from the peers, so every validator must lose it at once.
By the code, the effect ends when a later state of that app has expired. No answer is wrong.

**A possible fix, not tried.** The file `locks` could include those entries, and be replaced before each deletion of a segment. That costs a scan of one entry for each app, and twice as many writes of the file.

**Test.** `known_issue_a_rebuilt_index_keeps_the_last_expired_state`.
