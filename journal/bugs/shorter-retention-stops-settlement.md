# A shorter retention stopped settlement

**Found by** a review of the design.

**How it showed.** Once the retention was below the immutable challenge period, every `submitState` reverted with `BlockExpiresTooEarly`.

**Cause.** The block had to outlast the whole period.

**Fix.** If the retention is shorter than at the deployment, the block must outlast the period or half of the retention, whichever is less. The period itself is unchanged. An auditor already had to read every block within the retention, because the check never covered skipped or pending ancestors.

**Cost.** None while the retention is at least two periods.

**Independent review.** Agreed, since a recorded certificate and saved headers outlast the block. The auditor must check more than twice in each retention. The rule compares retentions and not epochs, so it also applies to a state from before the deployment whose epoch had a shorter retention.

**Test.** "settlement continues after the retention becomes shorter than the challenge period" in `contracts/test/settlement.test.ts`.
