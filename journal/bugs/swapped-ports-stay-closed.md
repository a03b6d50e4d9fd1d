# Validators that swapped ports stayed unreachable

**Found by** an independent test of epochs, with two running validators on one host.

**Cause.** Each tried once to bind its new port, and kept its previous one after the failure. So each held the port that the other needed.

**Fix.** After a failure, the validator closes its previous port, which is no longer its seat's, and retries twice a second.

**Test.** `two_running_validators_swap_their_ports`.
