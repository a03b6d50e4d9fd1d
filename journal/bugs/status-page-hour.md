# The status page's test failed before 10:00

**Found by** a CI run in the morning.

**Symptom.** The page printed `5:20:11`, and its test expects two digits. CI failed from 00:00 to 09:59 in the machine's time zone.

**Cause.** With `timeZoneName` as its only option, `toLocaleTimeString` selects a numeric hour. The test read the real clock.

**Fix.** The page uses `timeStyle`. A search of the Rust, TypeScript and Python sources found no other test that formats a local time;
the page's two other uses of `Intl` name their locale.

**Test.** `shows an hour before 10 with two digits, in any locale`, at a fixed time and zone.
