# The simulation, model checks and mutations for release 0.3.0

## Seeds

130,810 seeds ran after the last change of the protocol, `1bdbd8e`. The checks were corrected meanwhile, so each run had the product of its commit and the checks of that time. A range excludes its end.

| Product | Count | Seeds |
|---|--:|---|
| `daacddb` | 14,000 | 300000..304000, 310000..313000, 380000..384000, 450000..453000 |
| `7c3cbea` | 48,650 | 20000..27000, 40000..46500, 320000..327000, 385000..392000, 410000..417000, 460000..466500, 510000..517000, 1001000..1001650 |
| `9f24a9a` | 42,600 | 27000..33000, 46500..52500, 327000..333000, 392000..397500, 417000..423000, 466500..472500, 517000..523000, 1001650..1002250, and 100 each from 1300000, 1380000, 1400000, 1450000 and 1500000 |
| `c488d1d` | 25,560 | 60000..66000, 340000..343000, 384000..384960, 430000..436000, 480000..483000, 530000..536000, 1003000..1003600 |

Thirteen failed. Five of them pass with corrected checks, and **eight still fail** on `c488d1d`. Another 26,900 ran before that change, on `ad29ba7`, and four of those failed.

## Failures

None lost data or gave a wrong answer, and none led to a change of the product. [Four checks were weakened](removed-tests/simulation.md).

| Seeds | Check | Cause |
|---|---|---|
| 10469 on `2e9bfa5`, 301995 on `53458b2`, and 14484, 17657, 23957, 303519, 380605, 1000834 | `P4_no_progress` | A validator adopted a prepared intent, with a lowered `fast_quorum`. See below |
| 300564 on `53458b2`. **530313 and 1001711 still fail** | `P4_no_progress` | At most f correct validators had locked a header whose blob expired. The liars reported no lock, so the header was dropped, and then they refused its replacement. The fault model lists that wait, and the check does not excuse it |
| 321709 | `P3_false_promise` | A mistake in the check. A seat's previous operator was paused across its replacement, and then answered a request of epoch 0. The check required its successor's votes in that answer |
| 452542 | `P1_unavailable` | The k reachable validators had two different old certificates of one state, so neither had f + 1 copies. That follows from the [rule for an old certificate's times](old-certificate-times.md). The read succeeds with all honest validators |
| 48514 | `unauthorized_completion` | A mistake in the check. An honest validator had voted for a proof, and only a liar answered its requests. The check knew only of requests that honest validators received |
| **1001073 and 1001995 still fail** | `healing_not_converged` | A validator was cut off until an app's last state had expired. That is the [known outdated head](bugs/expired-head-is-never-learned.md) |
| **464393 and 469130 still fail** | `healing_head_not_confirmed` | New. See [below](#an-old-head-of-an-ended-key) |
| **1380022 and 1380056 still fail** | `healing_not_ready` | New. See [below](#an-expired-vote-after-a-longer-retention) |

### The adopted intent

The logs of 10469, 14484 and 301995 show the same steps, with n = 7. Two correct validators and a liar answer a `Prepare` with a `fast_quorum` of 6, and its writer dies. A fourth validator loses its disk, and adopts the intent without a fragment.
Dropping the intent needs four validators without it, and there are three. Rebuilding the blob needs three fragments, and the liar withholds the third.

The recovered validator cannot omit the intent. It may have answered the `Prepare` before its loss, and two of the three others may be lying by now, which makes six answers and a signed header.
So it counts like a silent validator. The default `fast_quorum` tolerates f of those, and a scripted test shows both cases.
Seeds 14484, 17657, 23957, 303519 and 1000834 pass, with the same faults, once the app posts the block again. The cause of 380605 was only inferred from its log.

### An old head of an ended key

Two of seven validators store an app's head, but not the certificate of one of its ancestors. The head becomes old, and the app's key ends. The others can confirm the head only by completing its ancestors.
For an ended key that needs f + 1 = 3 claims. The head's holders claim nothing, since the head has ended their locks, and only two other validators still have their own votes.
So the ancestor gets four votes of five, and the validators' heads still differ after 300 s. The blobs are stored, and both seeds have an unlimited retention.

The holders vote for a proven ancestor, and could claim it too. That changes S20, and was not tried. Whether a relay of the missing certificate or a writer with a later key ends the wait was not tested.
[A later fix](bugs/old-head-of-ended-key.md) did that. `an_old_head_of_an_ended_key_is_confirmed` scripts these steps. Without the revocation, the same steps end with equal heads.

### An expired vote after a longer retention

In 1380056, two validators had unresolved votes whose fragments were gone, with no damage to a disk. They had presumably expired under a retention of 12 s. After amendments that lengthened the retention,
those votes counted as unexpired, and their fragments as lost. Two other validators still had each blob, and a silent one might be the third holder, so neither became `ready`.
In 1380022 a validator is `ready` with one blob in its backlog, beside a silent validator and after changes of the retention. That was not traced further.

Both are among the only 100 seeds that combined changes of the retention with long outages, so that family deserves more runs.
`an_expired_vote_after_a_longer_retention_does_not_delay_ready` scripts the first, which is [fixed](bugs/expired-vote-counts-as-lost.md) now. The amendment must follow the fragment's deletion before the validator examines the vote again, which resolves it.
With one vote, the test showed the bug for 7 of 13 random seeds. With 16 votes it did for all of 40.

## Model checks

All 34 ignored scenarios of `model_check` and `epoch_model` passed on `ad29ba7`, each with a limit of 19 GB or less. The three for the agreement on an amendment passed again after its rules changed, on `9f24a9a`.

## Three suspicions

| Suspicion | Result |
|---|---|
| A validator once answered nothing for 240 s after SIGSTOP and SIGCONT | Not reproduced. Seven validators on `7c3cbea` were paused 525 times under load, for 0.01 to 35 s, up to two at once. Each answered within 1.6 s, and all 7,200 writes were certified and read back |
| A writer that is still running signs a child on the strength of its successor's certificate | The writer signs a header only after its ancestors in its own round. The model of takeovers catches the mutation `ancestor-of-earlier-round` |
| Idle keep-alive readers take all of a gateway's connections | No. With a limit of 32, 400 readers each read a blob and kept their connections. Ten writes between them all succeeded, the slowest in 0.84 s |

## Mutations

All 141 patches are caught, and each now names its test. The 139 of `ad29ba7` ran on that commit. The two newer ones, and four whose code or test had changed, ran after `1bdbd8e`.
A driver ran each patch's tests and stopped at the first failure. `scripts/mutations/run` itself then ran the 56 new or changed patches on `4decd26`, and each named test failed. Two patches survived the test that they named:

| Patch | Why | Now |
|---|---|---|
| `prepared-intents-not-recovered` | Not examined. Another test catches it | It names `a_full_pass_after_a_loss_restores_*` |
| `expiry-by-stale-schedule` | A later change also stops deletion after a loss of locks, which hides the store's own guard from the simulation | A new test of the store, `nothing_expires_until_the_network_has_reached_the_marked_epoch` |

## The pinned seed of long outages and retention changes

`known_issue_long_outages_beside_changes_of_the_retention_do_not_delay_ready` expected one seed to fail. Every new message or sync shifts the one random sequence, and so gives that seed other faults.
After the validators began to compare their grants, none of the seeds 1380000 to 1380239 failed, so the test was removed. That is no evidence of a fix: a few commits earlier, 1380056 still failed.
