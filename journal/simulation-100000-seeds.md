# What 100,000 seeds found

Seeds 0 to 8,499 passed, and seeds 0 to 99,999 then failed 15 times on `4802086`. On `1c47c97` **9 fail**. Each is a wait, which the fault model now lists; none loses data or gives a wrong answer.
A run takes under 3 minutes on 320 cores.

| Seeds | Check | Cause | State |
|---|---|---|---|
| 27685, 47792 | `stale_head` | A power loss between a validator's two answers to one read. The first had the certificate and no lock, the second a lower head. The reader kept the first locks and the second head | Fixed: it keeps the highest head |
| 34775, 49452, 56605 | `P4_permanent_error` | A writer without its log could not retrieve a locked header's blob, took the header for replaceable, and answered a later call with `SequenceGap` | Fixed: that answer needs a quorum's denials, and is otherwise the retryable `PendingUnrecoverable` |
| 57563 | `healing_not_ready` | A lock without its grant | [Fixed](simulation-restart-seeds.md) |
| 20541 | `P1_lost_in_restart` | The checker counted an erased vote | [Checker corrected](simulation-restart-seeds.md), and reviewed by someone other than its author |
| Eight seeds | `healing_not_ready` | A vote without its fragment | [**Open**](simulation-not-ready.md) |
| 28502, after the fixes changed its timing | `P4_no_progress` | See below | **Open** |

## Denials from a liar that then does not vote

With n = 4, one correct validator holds the lost header X. The two others and the liar deny it, the app signs the replacement Y, and the liar sends invalid votes.
The holder never gives up its own lock, so Y has two votes of three. The design accepts a wait here, since X has more than f - c holders. But its remedy, posting X's
bytes again, no longer works once Y is locked.

A holder could vote for Y once it has verified q denials later than its lock's timestamp. That changes a safety rule, so it needs the model check first. It is not built.

## The run for 0.2.0

Seeds 0 to 51,999 ran on `d410f05`, and 52,000 to 99,999 on `f4536b3`. Both have the final wire protocol and formats. Two failed; neither loses data or gives a wrong answer.

| Seed | Check | Cause | Test |
|---|---|---|---|
| 37849, on `d410f05` | `P4_no_progress` | More than f validators locked an app's window. Partitions outlasted the retention of 14 s, and the app's log was restored to an earlier copy | `a_chain_waits_for_the_expired_block_of_a_locked_header` |
| 56665, on `f4536b3` | `healing_not_ready` | A flipped bit in the log of a validator with unresolved votes, beside a silent one | `known_issue_a_silent_validator_keeps_a_damaged_one_from_ready` |

Both causes were read from the seeds' logs. Seed 37849 passes on `f4536b3`; whether by a fix or by other timing was not examined.
