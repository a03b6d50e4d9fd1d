# Stalled uploads of four apps blocked the other apps' writes

**Found by** an independent test of the gateway, with default limits.

**Symptom.** Four apps each started over 1,000 small writes, and sent no body. A fifth app's small block waited until those uploads ended, which `--client-timeout` allows to take 30 s, and the four could repeat that.

**Cause.** A body reserves its declared size before it arrives, and an app's share is a fixed quarter of the small write budget.

**Fix.** Each app has an allowance of 1 MiB for blobs and another for states, or 1/64 of a smaller budget. Beyond their allowances, all apps together hold at most three quarters of the budget, the surplus.
A body waits for its allowance and for the surplus at once, and takes the first. With 4,400 stalled uploads for 10 s on a saturated machine, the fifth app's slowest write fell from 9.0 s to 0.6 s (one run each).

This adds no deadlock. The order of acquisition is share, allowance or surplus, total. No body depends on its allowance, and the surplus has room for a small block beside all blocks that are read ahead.

**Cost.** Four busy apps hold about three quarters of the small budget instead of all of it.

**Remaining limit.** Enough stalled apps still fill the last quarter with their allowances, which by calculation takes about 30 apps with the default budget.

**Tests.** `stalled_uploads_of_four_apps_leave_room_for_the_write_of_a_fifth` and `stalled_bodies_of_twelve_apps_delay_no_body_of_another`.
