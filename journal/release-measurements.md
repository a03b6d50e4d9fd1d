# The release on separate machines

Questions that one machine cannot answer, since its 100 validators share their cores and its queues are never in a network:

1. How does the present write compare with the released `3396b40` on the same 100 machines, in both flows, and where does its time go?
2. What do 33 killed, paused, lying or refilling validators cost, and what do a burst, uneven traffic, reads, floods and a change of the epoch?
3. How many apps does the full size hold, with separate and with shared connections? The [probe](separate-clients.md) has met only 25 validators: does overload still collapse?
4. How fast is a rebuild among 100 validators under load?
5. How many round trips does each kind of write take between five regions?
