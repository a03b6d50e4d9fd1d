# A program that embeds the SDK could abort at its exit

**Found by** [a fault test](../process-control.md#aborts-at-exit): 5 of 600 runs of a command ended with SIGABRT. That fix, `_exit`, covered only the `certda` binary.

**Cause.** AWS-LC's exit handlers end its random generator. A thread that then asks for its first random bytes aborts the process, and the SDK's tasks and jobs did so for
backoff jitter, batch checks and TLS handshakes.

**Fix.** Nothing uses that generator. Seeds, the handshake's random values and its X25519 private key come from `getrandom`. AWS-LC still computes the key agreement.
Each value costs one system call. Replacing only the seeds and rustls's `SecureRandom` is not enough: the test still aborted, because rustls's own X25519 generates its key in AWS-LC.

**Tests.** `seeds_and_handshakes_work_after_the_exit_handlers` runs a handshake from the last exit handler of a child process.
`the_key_exchange_agrees_with_that_of_rustls_and_refuses_invalid_keys` checks the replacement.
