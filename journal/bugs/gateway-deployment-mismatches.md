# Three assumptions of the gateway about its deployment

**Found by** a review of the design, by reading.

| Assumption | Effect | Fix | Test |
|---|---|---|---|
| A URL with an app and a sequence never changes its content | After a network was recreated with the same app keys, a cache would serve the old chain for a year | Such a response may be cached for a minute. Blobs stay immutable | `only_reads_that_stay_true_may_be_cached` |
| A follower closes its connection | One that vanished kept its stream for about 15 minutes | A TCP user timeout of 60 s, or `--client-timeout` if that is longer | `accepted_connections_have_a_user_timeout` |
| Only `MemoryMax=` limits memory | The default of 4 GiB ignored `MemoryHigh=`, above which the kernel stalls a process | It is read too | `the_lowest_memory_high_*` |

**Cost.** A cache asks again for a block once a minute. A network id in those URLs would avoid that, and break every client.
