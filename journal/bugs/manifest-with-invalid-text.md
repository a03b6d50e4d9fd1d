# A manifest that was not UTF-8 gave exit code 1

**Found by** an independent test that flipped a high bit in an export's `manifest.json`. An altered file must give `verify-export` exit code 5.

**Cause.** The error of decoding was treated like one of reading.

**Fix.** It is now reported like any other malformed manifest.

**Test.** The last case of `verification_reveals_tampering_offline`.
