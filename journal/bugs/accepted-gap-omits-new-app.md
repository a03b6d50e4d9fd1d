# Accepting one app's gap omitted another app's blocks

**Found by** an independent test of the clients.

**Symptom.** After one missed block, an `--all` export needed `--from N` on every run. That was refused while any chain was shorter than N, and a new app was exported from N only.

**Cause.** One option was both the accepted gap and the start of every app.

**Fix.** The manifest keeps each app's start, which a later run can only lower. An app that appears after the first run starts at 0.

**Test.** `a_later_from_omits_no_block_of_a_resumed_export_of_all_apps`.
