# Expected failures that became ordinary tests

Each keeps its scenario. The former names had the prefix `known_issue_`.

| Former test | Why its assertion changed | What it asserts now |
|---|---|---|
| `an_export_that_is_truncated_*` | No offline check can fail it | The offline run warns, and `--compare-heads` exits with 3 |
| `an_invalid_block_that_stays_pending_*` | A challenge no longer needs the block's state certificate | The auditor obtains each argument of `challengeAncestor` |
| `a_hidden_state_with_rival_locks_*` | [No rule completes it](../bugs/hidden-state-beside-rival-locks.md) | Reads are pending, and a relay ends that |
| `a_state_that_is_certified_just_before_*` | [No safe rule is known](../bugs/state-certified-before-expiry-stays-hidden.md) | The head is pending, and a takeover ends that |
| Both `a_chain_continues_after_the_blob_*` | [No rule continues the chain](../bugs/lost-header-outlasts-blob.md) | The error is retryable, and the same bytes continue the chain |

`synchronize_drops_the_writes_that_wait_on_another_gateway` and `an_unseen_lock_of_an_earlier_release_*` keep their assertions, which now hold.
