# A validator whose binary was replaced could not restart itself

**Found by** an independent test of the store. It installed a binary over that of a running validator, and corrupted the index. The validator exited with 1 instead of rebuilding the index.

**Cause.** The restart ran `current_exe()`, which Linux reports as `PATH (deleted)` once the file has been replaced.

**Fix.** If that path does not exist, the validator runs `/proc/self/exe`, which is its own build. The new file may be another release, and a corrupt index must not start an upgrade.

**Cost.** In that case the process is named `exe` until its next start. Its command line stays the same.

**Test.** `a_validator_restarts_its_own_build_although_its_binary_was_replaced`.
