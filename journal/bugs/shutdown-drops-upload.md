# SIGTERM closed an upload without a response

**Found by** an independent test of the gateway.

**Symptom.** A block of 8 MiB at 200 KiB/s got a connection reset 30 s after the signal.

**Cause.** One timeout ended all connections, although an upload, or its wait for memory, may take longer.

**Fix.** The gateway also waits for every write request. Those have their own deadlines and need authorization. Anonymous downloads keep the timeout.

**Cost.** A slow upload delays the exit, until its end or the supervisor's SIGKILL.

**Tests.** `shutdown_answers_an_upload_that_outlasts_both_timeouts`.
