# Where the time goes at the limits

Questions that only separate machines answer, since on one machine the validators share their cores and no queue is in a network:

1. Which phase takes the time with 33 validators killed, paused or wiped, in a burst of all apps, and at three times the capacity?
2. What limits apps with separate connections to about 800 blocks a second: the validators, the load hosts' packet rate, or lost packets?
3. Do CUBIC, a shorter retransmission timeout, a longer wait for the fast quorum, a longer reconnection backoff, or ignoring stolen CPU time change any of these?
