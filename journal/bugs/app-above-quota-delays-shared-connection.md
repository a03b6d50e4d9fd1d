# An app above its quota delayed the other apps of its client

**Found by** a comparison of the fault model with the promise that no app blocks another. The fault model listed it as an exception.

**Symptom.** A writer paces itself to its grant, so this takes a quota that was cut, a debt, or a second process with the app's key. The app's neighbors on the same `Client` then waited for seconds.

| Cause | Fix |
|---|---|
| The refused writes kept their bytes in the client's congestion window, and their waits then shrank it | Once more than f validators refuse a write for its app's own limits, that app's writes leave the window and give no sample |
| A refusal cost one unit for each 32 KiB, and was charged to the neighbors too. Two refused fragments of 32 MiB paused a connection of two apps for 6 s | On a shared connection a refusal costs one unit. A retry waits for its backoff after the time that the refusal names, so 64 refused uploads stay below the 100 units a second that each app adds |
| An upload in debt waited for up to 0.5 s in the connection's buffers | On a shared connection it is charged and not delayed. The limit on the debt is the same |

**Cost.** A holder of two keys can make a validator read large refused frames without a pause. Any app could already do so with padding.
The retries of refused uploads still use the shared link, outside the window: each at most about once a second, while the app starts no new upload.

**Tests.** `apps_above_their_quota_do_not_delay_the_others`, `large_uploads_above_the_quota_do_not_pause_a_shared_connection` and
`an_upload_in_debt_does_not_hold_the_buffers_of_a_shared_connection`.
