# Slow syncs limited an app to one upload in flight for good

**Found by** an independent test of the pacing, before its release.

**How it showed.** With syncs of 1 s and a timeout of 10 s, 10 apps posted a block a second for 40 s. 112 and 119 of 400 were refused in two runs, at a steady rate until the end. Before the pacing, 28 and 26 were, all in the first 14 s.

**Cause.** Slow uploads start a probe, and an app that probes has one write in flight. Each upload above a sixth of the timeout asked for another probe, although none had met a queue.

**Fix.** Two probes in a row without a queue end the probing, unless the app has a pause. The same run then had 11 refusals. With syncs of 600 ms, a timeout of 5 s and twice the rate, 58 of 800 failed, against 460, and 95 before the pacing.

**Cost.** None was measurable for 300 clients on [a shared link](../queue-reports.md#a-queue-on-the-path): its four cases certified 3,516, 3,943, 4,191 and 3,164 blocks, against 3,549, 3,898, 4,247 and 3,113. Each figure is one run.

**Test.** `slow_uploads_stop_limiting_the_app_once_two_probes_have_met_no_queue`.
