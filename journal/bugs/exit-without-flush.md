# After an exit without `flush`, an equal block was dropped

Found by a review of this journal: [write-ahead-log.md](../write-ahead-log.md) accepted it.

**Symptom.** A process received a certificate and exited without `flush`. The next process posted an equal block without `sequence`, and got the
old certificate. The second block never entered the chain.

**Cause.** The log looked the same whether or not the last states had been returned, and the writer guessed that they had not.

**Fix.** A state that was posted without a sequence is logged as not returned, and another record is synced before any caller learns of it.
After a restart, equal content is a retry if the log says "not returned". If it says "may have been returned", no writer can know whether the app
saw the result, and the call gets `SequenceRequired` with both candidate sequences. The same holds for a head that the log does not know.

| Option | Why not |
|---|---|
| `SequenceRequired` for every pending header after a crash | Needs no sync, but fails the ordinary retry after a kill in mid-post |
| A mark that is written and not synced | A power loss removes it, and the block is dropped again |

**Cost.** A second sync, of a record without blocks, before a call without `sequence` returns. Concurrent calls share it: 100 posts in 100 ms on a log with 20 ms syncs
take 10 syncs, against 6 with sequences. Calls with `sequence`, and so the gateway, pay nothing. `certda bench` posts without sequences, and pays it.

For the earlier states of a lost log, see [guessed-retries.md](guessed-retries.md).

**Tests.** `a_block_that_an_earlier_process_may_have_returned_needs_a_sequence`, `only_a_call_without_a_sequence_takes_a_second_sync`.
