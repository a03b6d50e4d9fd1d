# An independent review of range proofs and settlement

It covered the three verifiers (Rust, TypeScript, Solidity), the settlement contract and reports of invalid encodings. It is no external audit.
No forged certificate or range was accepted. The settlement could finalize an invalid block in two ways, which are fixed.

## An invalid ancestor without a certificate

A challenge needs the state certificate of the invalid block. An app has `f` correct validators lock a rival, and certifies the invalid block and a successor with the others
and `f` liars. It gives the successor's certificate to the contract only, and the liars fall silent. That is the [known pending state](bugs/hidden-state-beside-rival-locks.md):
in the simulation the block had no certificate after 10 minutes. The successor's certificate would end the rival locks, but only its app or a validator could submit it.

| Option | |
|---|---|
| The contract refuses skipped sequences | About 310,000 gas for every block |
| Any invalid encoding of the app stops its settlement | A blob outside the chain would stop it too, and the certificate names no sequence |
| A challenge links headers by hash to a submitted state | A replay still stops at the pending state, so the auditor would need a second way to find the block |
| **Anyone may relay a state certificate** | Chosen. It is as safe as a peer's submission, and the replay and the challenge then work unchanged |

A relay waits like a submitted grant, only a new head is verified, and one at a time. The event `StateSubmitted` now has the certificate.
The delay that a flood of forged relays causes was not measured. Test: `a_relayed_state_gives_an_auditor_both_certificates_of_its_invalid_ancestor`.

## A challenge period after the retention

The contract ignored a certificate's timestamp. An app could wait until its block had expired and submit the state then, when nobody can read the block or have it certified as invalid.
The verifier now has the network's retention, and `submitState` refuses a state that expires before its challenge period ends. Skipped ancestors can expire earlier, so an auditor must still
follow every block. With both fixes `submitState` costs 312,000 gas instead of 309,000. Test: "a state is refused unless its block is stored until its challenge period ends".

## Open: false reports

96 addresses, each with one false report at every holder, delayed a true one by 11 s in the simulation. [encoding-reports.md](encoding-reports.md#what-remains) has the possible fixes.
Test: `known_issue_false_reports_from_many_addresses_delay_a_challenge`.

## What held

| Check | Result |
|---|---|
| The tutorial, and `.ci/contracts` in a clean clone | Both passed, the latter with 122 tests. No lock file names a private registry |
| 290 proofs and mutations of them, from networks of 5 and 11 validators and blobs of 1 byte to 64 MiB, through all three verifiers | They agreed on all. The 43 that they accepted stated the blob's true bytes |
| A valid block certified as invalid | By reading: each voter verifies k fragments against the blob id, and encodes them again |
| Another app's or another blob's invalid encoding as a challenge | Refused. A voter also refuses a state whose blob belongs to another app, so no block escapes through its app id |
| 16 Alt-DA commitments with other networks, epochs, versions and modes, on 4 gateways | One gateway gave 418 where another gave a payload in two cases, both by its options: a listed network, and version 0 under the wrong `--network-id` |
| A moved validator, an expired head after every disk was replaced, and a replay's initial gap, on real processes | As documented. The race behind `possibly_missed_count` was not reproduced |

The mutations were: offsets in padding and parity or above 2^53, other lengths, padding as data, an extra sibling, bitmap padding and length, each file and subject kind, the signature's
flags, infinity, and a signature plus a point of order 3.
