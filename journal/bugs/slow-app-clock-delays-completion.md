# One gateway's slow clock delayed other apps' completions by 30 s

An independent test of recorded histories found it. Forty apps posted through a gateway whose clock was 3 s behind. Another app crashed after an acknowledged
block, which was readable after 33 s instead of 4.

## Cause

A validator extends its grace periods while writes arrive late. It measured that lag as its own clock minus the certificate's timestamp, which is the app's clock.

## Fix

The least age of an app's submissions counts as its clock's offset, up to the clock allowance, and is subtracted. That estimate rises by 1 ms a second, to follow a drift.
Measuring from the validator's own vote was rejected: behind a backlog, the proposal is as late as the certificate.

## Cost

If an app's writes are late from its first one on, up to 5 s of that lag read as an offset. A clock that steps back while its app writes still extends the grace periods, until the estimate has risen.

## Test

`apps_with_a_slow_clock_do_not_delay_the_completion_of_another`.
