# A locked draft of 0.3.0 blocked every amendment after the upgrade

**Found by** an independent test of the upgrade, before any release had the rule. Under 0.3.0, two of four validators locked an amendment from which the other two had withdrawn.
After the upgrade, the first two refused every other amendment as locked, and the other two refused this one, for good.

**Cause.** A draft of 0.3.0 names every address, and H7 counted each named seat as moved. Only a validator with the lock skips H7.

**Fix.** A named address is no move for a validator whose file has it for that seat, since that is where it has just asked for the seat's report.
An operator whose file has other addresses can unblock such a draft by editing them, as the amendment would.

**Cost.** An unfinished draft of 0.3.0 can pass, and then replaces the addresses in every network file, as its review says.

**Test.** `a_draft_that_names_every_present_address_moves_no_seat`.
