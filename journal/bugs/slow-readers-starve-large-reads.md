# Slow readers from many addresses starved reads of large fragments

**Found by** a calculation for [slow clients](../slow-clients.md).

**Symptom.** While 600 addresses read 2 MiB fragments slowly, another reader got `overloaded`.

**Cause.** Addresses take equal turns for the pool of large responses, and each slow one keeps its buffer for 1 s at no cost.

**Fix.** Connections that have already finished as many bytes of large buffers have their own queue, which gets every second turn. An eviction ends the
connection, so each slow turn in that queue costs a whole download.

**Cost.** New connections get half of the turns while both queues are in use.

**Open.** A connection's first large read still waits among all addresses, since nothing tells it from theirs. A complete fix streams responses from the disk.

**Tests.** `slow_readers_from_many_addresses_starve_no_established_reader`, `known_issue_slow_readers_from_many_addresses_starve_a_first_large_read`.
