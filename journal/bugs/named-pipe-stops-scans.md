# A named pipe in one app directory stopped all scans

**Found by** an independent test of the gateway. With a named pipe as one app's `gateway.token` or `app.key`, another app's replaced token stayed valid, and nothing was logged.

**Cause.** Opening a pipe without a writer blocks, and a scan waits for all directories. The `grant.toml` of an added app had the same effect.

**Fix.** The gateway checks first that each is a regular file, and otherwise treats it as invalid.

**Cost.** A pipe that a program served at each scan is now refused too.

**Limit.** A pipe that takes the path between the check and the open, or a file system that hangs, still blocks the scan.

**Test.** `named_pipes_in_other_app_directories_delay_no_token_change`.
