# A recovery in the previous epoch reopened a forgotten approval

**Found by** an independent test of [reservations](future-approval-forks-an-epoch.md), before their release. It ran four seats as processes, with one liar L and correct clocks.

1. Amendment 1 gives seat 2 to a successor. V0 and the predecessor have not learned of it.
2. V1 approves A in epoch 1. V1, L and the successor store its reservation.
3. V1 loses its disk, and starts with the first network file. V0, the predecessor and L answer its full pass in epoch 0.
4. V1 enters epoch 1 with no closed attempt, and approves and commits B, whose attempt is below A's.

The run ended there. A liar that has kept V1's first approval can prepare A with the successor, and so certify both. Release 0.3.0 refuses step 4, because its `current_attempt` outlasted an epoch.

**Cause.** The argument for reservations needs every later full pass to ask one of their holders. A pass in the previous epoch asks the predecessor instead of a new seat.
The model has one epoch, so it could not show this.

**Fix.** A validator with lost locks refuses `ExchangeReservation`, as it refuses votes. If the quorum has no correct new seat, its f + 1 correct holders kept their seats.
Otherwise a correct new seat has ended a full pass, and the first to do so found f + 1 such validators in the new epoch. A later pass in the previous epoch asks one of them, and moves on.

**Cost.** A withdrawal now needs q seats that have their locks. An amendment needed those already.

**Limits.** The same amendment may rotate a stolen key and seat a new liar, beside a third faulty key. With 7 or more seats, the thief can then answer the outdated pass in place of a holder.
By reading, that pass also misses the epoch's locks, as it does in release 0.3.0. The runbook's `certda network update` prevents both.

**Test.** `a_seat_counts_for_a_reservation_only_after_its_full_pass`.
