# A few apps on a lossy uplink time out instead of being refused (open)

**Found by** an independent test of the writer's pacing, which compared it with release 0.3.0.

**Symptom.** Eight apps with a client each offer 2 blocks of 256 KiB a second to 7 validators, through 10 Mbit/s with a buffer of 50 ms, and with a timeout of 5 s.
In 40 s, 65 to 69 blocks were certified and 46 to 62 timed out. Release 0.3.0 certified 70, and 7 timed out.

**Cause.** Not established. In a trace, most apps had a pause of 1 to 6 s after two slow uploads, and their uploads then reached a quorum in 0.5 to 2 s.
So the time is probably lost before the upload or after its first quorum, which the pacer does not measure.

| Attempt, not adopted | Certified | Timed out |
|---|---|---|
| An upload above half of the timeout starts a pause even if the next probe meets no queue | 57, 71 | 68, 55 |
| The check of a call's remaining time uses the slow upload's latency in place of the probe's | 60, 69, 63 | 70, 51, 64 |

**Test.** None, since the scripted validators have no link that drops packets.
