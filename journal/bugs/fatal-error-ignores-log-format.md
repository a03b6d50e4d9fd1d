# A fatal error was text in a JSON log

Found by an independent test of the operator's documents.

**Symptom.** With `CERTDA_LOG_FORMAT=json`, the error that ended a validator was a plain `error: ...` line, which a log collector cannot parse.

**Cause.** `run_main` wrote it past the log's subscriber.

**Fix.** In that format it is an `ERROR` event. If `CERTDA_LOG` hides errors it stays text, so that it is never lost. Errors in the arguments stay text too.

**Test.** `a_fatal_error_follows_the_log_format`.
