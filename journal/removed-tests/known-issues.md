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

## When `synchronize` began to wait 1 s

`known_issue_a_prompt_post_outlives_a_synchronize_on_a_lagging_clock` became `a_prompt_post_is_preempted_by_a_synchronize_on_another_clock`, with five more cases.
These tests time another step against the round of a `synchronize`. That step moved by the same second, and no assertion changed:

- `one_slow_quorum_before_a_preemption_delays_no_post_beyond_its_timeout` and `an_acknowledged_state_is_completed_after_a_successor_took_a_round_and_died`, which no longer reached their situations, and failed;
- `a_synchronize_beside_a_post_preempts_another_writers_upload`, `a_state_that_synchronize_has_reported_is_retried_only_by_an_earlier_call` and `a_promise_with_an_unconfirmed_head_does_not_count`, which still passed, but had become weaker.
