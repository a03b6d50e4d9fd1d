# Urgent clock queries were slower than ordinary ones in large committees

**Found by** an independent review of [the warning about a moved validator](moved-validator-is-unreported.md). It was not reproduced on processes.

**Cause.** A validator's first round of clock queries, and each round while its clock appears skewed, had a fixed interval of 200 ms. The ordinary interval is shorter above 301 validators.
With 1,024, such a round took 205 s, and the peers accept 135 s of silence. After more than f restarts, they could therefore have reported themselves as unreachable.

**Fix.** The urgent interval is at most the ordinary one. It costs nothing up to 301 validators, and the ordinary rate above.

**Test.** `two_rounds_of_urgent_queries_fit_into_the_accepted_silence`.
