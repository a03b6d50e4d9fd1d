# A process survived the end of a connection pool's poller

**Found by** a review of the design. No trigger is known.

**Symptom.** After a panic or an error of the poller, the pool would read no response and detect no silent validator, with one line at debug level.

**Cause.** Nothing awaited the task.

**Fix.** Its failure aborts the process, as the panic of a job does, also in a program that uses the SDK. A runtime's shutdown is no failure.

**Test.** `a_failure_of_the_poller_aborts_the_process`.
