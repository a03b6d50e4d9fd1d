# A named pipe in one app directory stopped all scans

**Found by** an independent test of the gateway. With a named pipe as one app's `gateway.token` or `app.key`, another app's replaced token stayed valid, and nothing was logged.

**Cause.** Opening a pipe without a writer blocks, and a scan waits for all directories. The `grant.toml` of an added app had the same effect.

**Fix.** The gateway checks first that each is a regular file, and otherwise treats it as invalid.

**Cost.** A pipe that a program served at each scan is now refused too.

**A hung file system** had the same effect, and no check can precede it. A scan now gives the remaining directories to further threads when a read blocks, and skips that directory until the read returns.
Its last content stands for 10 s, and then its token is not accepted. The same holds for the gateway's token file. The gateway opens a writer from what the scan has read, and no longer reads the key a second time.
At most 128 threads can be blocked in `--apps-dir`. Beyond that, its other directories also count as not responding.

**Tests.** `named_pipes_in_other_app_directories_delay_no_token_change` and `hung_paths_delay_no_other_and_take_one_thread_each`.
