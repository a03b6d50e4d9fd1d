# An independent review of the AVX2 lanes, key tables, cheaper passes and relays

It is no external audit. It found one defect in the admission of relays, and one way to settle an invalid block. Both are fixed.

## Forged relays passed the read rate

A relay waited for its penalty in the scheduler, but that wait ignores its own timeout. So after 10 s every queued relay was verified, whatever the read rate,
behind a lock that served them in arrival order and not by address. In the simulation, one address sent 2,000 forged certificates while an app wrote. The rate
allows about 1,250 in 10 s, and all 2,000 were verified.

Relays now have a class of the scheduler with one slot, which replaces the lock, and a relay that times out is refused. Test: `forged_relays_past_the_read_rate_*`.
The effect on write latency was not measured. A client that disconnects frees the slot while its check still runs; the read rate bounds those checks too.

By reading, a relay stores only a verified certificate above the head, by the path of a peer's, so it can cause no wrong record or vote.

## A block that stays pending until it expires

The [two fixes of the settlement](settlement-review.md) do not combine. The contract checks the expiry of the submitted state only, and an auditor can relay only what the app has submitted.
So the app keeps its invalid block pending beside rival locks and `f` liars for a whole retention. It then gives the validators the successor's certificate and certifies a new state,
which passes the contract's check. In the simulation the invalid block never got a state certificate, so it cannot be challenged. The contract's part follows from reading.

| Fix | |
|---|---|
| The contract refuses a state that is over a retention, less the challenge period, newer than the last submitted one | Unsound, by reading: the last valid state stays the validators' head, so the app has it certified again with a new timestamp and submits that. An app that pauses could never settle again either |
| Anyone may demand the certificate of a skipped state, and finality waits for it | Needs no headers, but each demand costs an honest app 312,000 gas, so it needs bonds. One expired block would end that app's settlement |
| **A challenge links headers by hash to any later state certificate** | Chosen. It costs an honest app nothing, and the other calls keep their gas. It takes 463,000 gas, and 23,000 for each further header |

The auditor can get all of its arguments. A header in the chain is locked by more than f correct validators until their head passes it, and its blob is certified meanwhile. If it stays pending for a retention,
`audit check-pending` sees it, and otherwise it gets a state certificate while its block is stored. Validators lock at most 128 sequences above their head, and the command saves that head, so the link is short enough for one transaction.
It asks all validators and takes the headers with more than f holders. The five most widely locked ones of a quorum's answers would not do, since liars can fill those.
The test on real processes failed once, which showed a defect: attempts to complete the header renew its holders' promises, and a report then got no certificate because the stored one was older.
A report now returns any stored certificate of the finding. That test waits for those attempts: it failed in three of five runs before, and in none of twelve after.

Tests: `an_invalid_block_that_stays_pending_until_its_expiry_*` in the simulation, `a_pending_invalid_block_*` on real processes, and "an invalid block without a state certificate is challenged through its descendants" on the EVM.

## What held

| Check | Result |
|---|---|
| Limb bounds of the AVX2 field | By calculation a column stays below 42 * 2^58 plus a carry, and the largest operand is 1,560p of the permitted 4,096p. A new test compares operands with all limb bits set with blst |
| Infinity, equal and opposite points, small orders | The formulas are complete on a curve of odd order. The lanes' tests and the signature tests pass with `CERTDA_DISABLE_IFMA=1`. The long tests, the timing test among them, were not run |
| Branches on the key | In the optimized test build's machine code, the recoding, table lookup, point formulas and field products branch only on counters and lengths, and have no gather or masked load. The test of the stack passes. Vector registers are not cleared |
| Feature detection | Only `Avx2::detect` creates the backend, and the self-test fills all four lanes |
| The batched subgroup check (S6) | Each of the 81 sums still draws its own coefficients, and every sum is checked, so it misses with probability at most 3^-81 |
| Ed25519 key tables | A table is used only for its own key, with the plain check's equation. The order of check, append, sync and vote is unchanged (S2) |
| Summaries in the full pass (S8 to S10) | By reading: only a validator that already votes uses them, a summary covers every record that such a validator adopts, and an answer counts after its sync |
| Delayed keys in a background comparison (S11) | By reading: they are fetched before the exchange counts as complete |
