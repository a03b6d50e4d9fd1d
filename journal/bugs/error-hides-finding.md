# A replay's error hid a finding

**Found by** an independent test of the clients.

**Symptom.** A range past the head gave exit code 4 beside an invalid encoding. `--all --follow --to N` reported an interruption after it had covered its range.

**Cause.** The first error was returned before the findings were counted.

**Fix.** The order is: unavailable data or a broken link, findings, other errors. Findings first was rejected, because one app's permanent proof would then hide every loss.
A signal is an interruption only if an app has not reached `--to`.

**Test.** The replay past the head in `an_export_with_an_older_manifest_or_without_its_finding_fails`.
