# A validator stayed ready after a panic in a background task

**Found by** reading the code. No input is known that causes such a panic.

**Cause.** Tokio ends only the task that panics. A validator without its completion, repair or maintenance task would go on voting and report `ready`.

**Fix.** A validator's process runs in an environment that aborts on a task's panic, as it did on a job's, so that its supervisor restarts it.
A panic hook was rejected: a panic while one connection is served would then end the process too, and give a client a way to stop it.

**Test.** `a_panic_in_a_task_aborts_the_process` fails without the fix.
