# Every amendment replaced every address

**Found by** an independent test of tunnels, on 0.3.0, in two ways. A client whose file had tunnel addresses lost all validators at a change of the retention, and its state directory made that permanent.
A drafter with such a file made a draft that showed only a new retention, moved all four seats to the drafter's loopback ports, and halted the network. The manual also admitted that moving more than f seats to wrong addresses does so.

**Cause.** An amendment held the address of every seat, copied from the drafter's file, and applying it assigned all of them. `keygen validator --seat` copied an address in the same way. H7 counted a moved seat as available.

**Fix.** An empty address in an amendment keeps the seat's address, and a draft has empty ones except where its author names one. The review lists every named address. H7 counts each moved seat among the f, [unless the approver has that address already](locked-draft-blocks-epoch-after-upgrade.md).

| Option, not built | Why not |
|---|---|
| Compare each amendment's addresses with the previous amendment's | Epoch 0 has no agreed addresses, so the first amendment would still replace all, or need a fallback in every connection |
| Validators report their advertised addresses to the drafter | A validator's own file may have private addresses too, and f of them may lie |
| Probe a new address before the approval | The runbook moves a stopped validator, and an address that one approver reaches may be private |

The encoding is unchanged, so stored amendments and deployed contracts work as before. An amendment of 0.3.0 names every seat, and still replaces every address.
Validity cannot depend on a local file, so only the addresses within one amendment must be distinct. `network amend` refuses an address that its file has for another seat, and a file with amendments may have one address twice.

**Cost.** One amendment moves at most f seats, so two of four validators swap their ports in three steps. Programs of 0.3.0 reject an amendment with an empty address.

**Tests.** `an_amendment_changes_only_the_addresses_that_it_names`, `a_moved_seat_counts_as_unavailable`, `a_draft_moves_only_the_seats_that_it_names_and_each_file_keeps_its_addresses`.
`two_running_validators_swap_their_ports` now has seven validators, since it moves two.
