# The simulation, model checks and mutations for release 0.3.0

## Failures

None lost data or gave a wrong answer, and none led to a change of the product. [Three checks changed](removed-tests/simulation.md).

| Seeds | Check | Cause |
|---|---|---|
| 10469 on `2e9bfa5`, 301995 on `53458b2`, and 14484, 17657, 23957, 303519, 380605, 1000834 | `P4_no_progress` | A validator adopted a prepared intent, with a lowered `fast_quorum`. See below |
| 300564 on `53458b2` | `P4_no_progress` | With n = 4, one correct validator and the liar had voted for a header whose blob expired. The liar hid its lock, so the header was dropped, and then refused the replacement. The fault model lists that wait, and the epoch changes played no part |
| 321709 | `P3_false_promise` | A mistake in the check. A seat's previous operator was paused across its replacement, and then answered a request of epoch 0. The check required its successor's votes in that answer |
| 452542 | `P1_unavailable` | The k reachable validators had two different old certificates of one state, so neither had f + 1 copies. That follows from the [rule for an old certificate's times](old-certificate-times.md). The read succeeds with all honest validators |
| 1001073 | `healing_not_converged` | A validator was cut off until an app's only state had expired. That is the [known outdated head](bugs/expired-head-is-never-learned.md). **The seed still fails** |

### The adopted intent

The logs of 10469, 14484 and 301995 show the same steps, with n = 7. Two correct validators and a liar answer a `Prepare` with a `fast_quorum` of 6, and its writer dies. A fourth validator loses its disk, and adopts the intent without a fragment.
Dropping the intent needs four validators without it, and there are three. Rebuilding the blob needs three fragments, and the liar withholds the third.

The recovered validator cannot omit the intent. It may have answered the `Prepare` before its loss, and two of the three others may be lying by now, which makes six answers and a signed header.
So it counts like a silent validator. The default `fast_quorum` tolerates f of those, and a scripted test shows both cases.
Seeds 14484, 17657, 23957, 303519 and 1000834 pass, with the same faults, once the app posts the block again. The cause of 380605 was only inferred from its log.

## Mutations

All 141 patches are caught, and each now names its test. The 139 of `ad29ba7` ran on that commit. The two newer ones, and four whose code or test had changed, ran after `1bdbd8e`.
A driver ran each patch's tests and stopped at the first failure; `scripts/mutations/run` itself was not run over all of them. Two patches survived the test that they named:

| Patch | Why | Now |
|---|---|---|
| `prepared-intents-not-recovered` | Not examined. Another test catches it | It names `a_full_pass_after_a_loss_restores_*` |
| `expiry-by-stale-schedule` | A later change also stops deletion after a loss of locks, which hides the store's own guard from the simulation | A new test of the store, `nothing_expires_until_the_network_has_reached_the_marked_epoch` |
