# Above its quota, a two-call app's states waited behind its own blobs

**Found by** the promise check, and reproduced by an independent test of the gateway.

**Symptom.** An app with a quota of 20 blocks a second offered 80. After 10 s it got 2.4 states a second, and 0.6 a second 30 s after the overload had ended.

**Cause.** Blobs that waited for the quota filled the app's share of the gateway's write budget, and its waiting slots. A state then queued behind them or got 429,
so the writer's priority for states never applied. The fixes for state posts of unknown size and for false sequence gaps did not cure it: the figures above include them.

**Fix.** Blob posts may hold three quarters of the budget for small bodies, and of each app's share, and have their own waiting slots.
The same load gets 19.9 to 20.1 states a second after the burst, and no state is refused.

**Cost.** An app that posts only blobs has a quarter less memory. The budget for bodies above 1 MiB is not divided, so the state of such a blob that has left the
writer's cache still waits in order.

**Test.** `waiting_blobs_delay_no_state`, which fails without the fix.
