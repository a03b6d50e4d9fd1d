# The key runbooks locked the gateway out, dropped the token, and served the thief

**Found by** an independent test that followed the manual as a new user.

**Symptom.** "Leaked writer key" left a key that only root could read, so every write failed. It also installed that key before it changed the token, which is in the leaked directory, so the thief could write with the new key.
"Use a writer key" moved the app to a new directory whose token was `none`.

**Cause.** No test ran the runbooks' commands, and the other tests use one user.

**Fix.** The token changes first, and the files get the gateway's owner before they move. A writer key is now installed in the app's existing directory, which keeps its token and its grant.
There is a runbook for a leaked token. The runbook for a leaked admin key publishes every kept grant.

**Not chosen.** `keygen writer` could write no token file, which closes the directory. Programs that follow the earlier manual without a token would then be refused.

**Cost.** After a leak, the app needs its new token before it can write again.

**Test.** `runbooks::*` takes the commands from docs/runbooks.md. It runs them with the umask 077, beside a gateway and a validator that have users of their own.
