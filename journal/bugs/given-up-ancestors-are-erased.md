# Disk replacements erased acknowledged states whose completion had been given up

**Found by** an independent test of the core, with four correct validators. A gateway submitted only its head, so four states were ancestors on three validators. One lost its disk, and the other two
were disconnected for 150 s. After their return the warning `undecided blobs` ended. Their disks were then replaced, as the runbook allows, and no validator knew the four headers.

**Cause.** A blob's retries are at most 30 s apart, and a header's backoff grew with the outage, up to an hour. Only the blob counted as undecided. So between the two completions
the headers neither delayed a recovering peer nor caused a warning.

**Fix.**

- An ancestor that is given up counts as undecided until it has a certificate.
- Its retries are at most 30 s apart.
- When a blob whose holders were missing is completed, its header is retried at once, pending or final, and an ancestor delays recovering peers again.

Resetting the backoff after every completion of the blob was rejected: a vote for a pending header reopens its blob, so headers with rivals would be retried every few seconds for ever.

**Cost.** One poll every 30 s for each run of ancestors that is given up.

**Tests.** `repair_tests/undecided_states.rs`, and `ancestor_that_is_given_up_stays_undecided_and_is_retried_every_30_s`.
