# Controlling and ending processes

## Is this validator running?

`localnet` commands are separate processes, so they need an answer from the directory alone. A bare pid is wrong after
pid reuse and for zombies. A pid with its start time from `/proc` fixes reuse, but a killed process's main thread can
be a zombie while another thread is still in a sync and holds the data directory's lock, so an immediate restart could
fail. That case was reasoned, not observed.

The validator instead inherits its locked pid file as standard input. The kernel drops the lock when the last thread
has exited, so "locked" means running, with no code in the validator; Byzantine test binaries get it for free.

## Aborts at exit

A fault test failed because `localnet status` died of a signal with no message. In a loop, 5 of 600 runs ended with
SIGABRT. The core dump showed a connection task in AWS-LC's `tree_jitter_drbg_derive_seed`, drawing its backoff jitter
while the main thread was in `exit`, whose handlers free that generator.

Joining the runtime's workers first was tried, and covers that trace, but not the job pools, whose threads never end.
The binary now leaves through `_exit`, after flushing standard output, so no handler runs. A program that embeds the
SDK had the same hazard, until [the SDK stopped using that generator](bugs/abort-at-exit.md).
