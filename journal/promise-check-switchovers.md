# The promise check for switchovers, revocations and range proofs

## Problem

The check never had two running gateways for one app, a revocation or a range proof, and had not been run whole since the writer lost its disk.

## Decisions

| Decision | Reason |
|---|---|
| Each block of the two new apps has a random state root | A certified root then identifies its request, also one that returned an error |
| A request has reached its gateway 500 ms after its start | No client can observe the arrival. In the directed case the blocks wait for a missing sequence, and a later `/health` has been answered |
| Those blocks have no precondition, and each gets a predecessor after `synchronize` | In the first version only one of three could have been certified, so a missing fence would have gone unnoticed for the others |
| A raced block may get 429 after up to 30 s | The first limit of 10 s was stricter than the documents. Such a block waits about 15 s for the retry of a preempted earlier one |
| A revocation with writes in flight lasts 5 s, and one without them 45 s | An interrupted state may be pending until the next grant, and an audit waits 30 s. The long ones span restarts and disk losses |
| The checker has its own BLAKE3 compression function | The Python package gives no inner nodes. The published vectors test it |
| Each simulated host is a session | With the scheduler's autogroups, `nice` has no effect between sessions, and the whole run got the share of one other job |

## Runs

Other jobs saturated the machine in both. They certified 97,294 and 555,000 blocks, with no lost write and no wrong answer.

**100 validators, `fec632c`**, with the test kit of `b70fa5f`, which lacks one later fix of the writer. The load average was 94 to 467, and other jobs took 10 cores on average.

| Reports | Cause |
|---|---|
| 33 late recoveries | [Peers give up abandoned uploads again after each restart](bugs/late-ready-at-100-validators.md) |
| 4 overloads at 39% to 76% of the quota, and 2 backlogs of 46 and 65 s | Too few cores. With 64 states in flight and 2 to 13 s for each, latency bounds the rate. In two calls, blobs then took the unused quota, which made the backlog. The third overload had the machine alone, and reached 41.4 of 40 and 21.2 of 20 |
| 1 interrupted write, refused after 14 s | 33 validators were faulty, and the refusal came 1 s after 11 of them restarted. Probably the revocation split the other 67, so that neither a quorum accepted nor f + 1 refused. Not reproduced |

**10 validators, `e22ec95`**, stopped after 1,703 of 1,830 s, so without the final reads and audit. The reports that the stop caused are left out. The load average was 133 to 573,
and after six minutes one validator had spent 62 s on a core and 1,115 s waiting for one.

| Reports | Cause |
|---|---|
| 103,969 late writes, 5 late resumptions, 1 late publication, 2 overload reports, 6 gap probes with 429 | Attributed to the lack of cores, and not traced one by one |
| 21 late recoveries | Refills fell to 10 fragments a second or less, and ended by expiry |
| 1 full disk | After a refill its log reached 2,371 MiB, for 1,412 MiB of retained data. Relocation moved 6 MB/s, not 40 MiB/s. Probably that is because it keeps its background priority on a disk that is nearly full |
| 29 missing fragments | 22 reads were refused as overloaded, 5 were on the full disk, and 2 on a slow refill |
| 346,186 blocks not read back, some because of the stop | An error of the check. While validators recover, a read of an expired id takes 30 s. These filled the reader threads, so later reads came after expiry. They now have their own threads. The run shows little about retrieval after 750 s |
| 4 sequence gaps | The recorder stalled for 2.4 s within a window |
| 1 preempted probe | An error of the check: a delayed probe went to the previous gateway. It now goes to the active one |
