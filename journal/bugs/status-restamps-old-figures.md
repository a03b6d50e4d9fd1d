# `/v1/status` gave old figures a current timestamp

**Found by** an independent test of the gateway.

**Symptom.** The page said "All validators ready", without a warning, 9 s after all had stopped.

**Cause.** A snapshot reused reports of up to 6 s, so as not to wait for slow validators, and took the present time.

**Fix.** `timestamp_ms` is the time of the oldest of the newest q reports, `age_ms` says how old that was, and the page counts from there. A report is reused for 4 s.
The oldest of all reports was rejected: one slow validator would keep the whole page marked as stale.

**Cost.** The report of a validator beyond the quorum, and the list of apps, can be one snapshot older than the timestamp.

**Tests.** `reports_from_before_an_outage_never_get_a_later_timestamp`, and "warns about a new snapshot whose figures are old" in Chromium.
