# SIGTERM truncated a download

**Found by** an independent test of the clients. A download of 60 MiB at 1 MiB/s ended after 35 MiB.

**Cause.** The gateway closed every connection 32 s after the signal, so that no reader could delay its exit.

**Fix.** A download has a maximum size and a minimum rate, so the gateway waits for it. A range has no maximum, so it ends after that timeout with a frame of kind 4.
The writers are flushed without waiting for downloads, so a supervisor's SIGKILL cuts only those. The systemd unit allowed 60 s, although a write can take 120 s. It now allows 150 s.

The test then showed a second cause, which needs no signal. The kernel reports a socket as writable only after 1.3 MiB have left its buffer, so with a short `--client-timeout`
a client at four times the minimum rate looked stalled. The gateway now tries a write before it closes a connection for its deadline.

**Cost.** A slow reader can delay the exit until the supervisor's timeout, or for 17 minutes without one. The port is free at once, so a new process can start meanwhile.

**Tests.** `shutdown_finishes_a_download_that_outlasts_both_timeouts`, `shutdown_ends_a_long_range_with_an_error_frame`.
