# Blobs certified while all clocks were ahead were neither repaired nor audited

An independent test of the operator's procedures found it. After the clocks were corrected, each replaced disk got 3 of 8 fragments, and the audit passed. Three
replacements lost five blocks.

**Cause.** Comparisons and `audit availability --all` ended at the present, and repair waited until a blob's timestamp was 2 s old.

**Fix.** Periodic comparisons and repair skip only a window around the present, and full comparisons skip nothing. The audit finds its end in the summaries.
An audit with no end was not tried: on a busy network it would not return.

**Cost.** The audit makes up to seven more rounds of requests beside correct validators.

**Test.** `certificates_from_clocks_that_were_ahead_are_repaired_and_audited`.
