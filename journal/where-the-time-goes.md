# Where the time goes

Questions that only separate machines answer:

1. Which phase of a write takes the time at nominal load, and which one makes the slowest 1% slow?
2. Do the machines compute, send, wait for the disk or wait for each other?
3. What limits a burst, a failure of 33 validators, 3,000 apps, and five regions?
