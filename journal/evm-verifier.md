# Verifying and settling on an EVM chain

## Problem

No contract could check a certificate, so an app chain could not settle on one. The goals were 200,000 gas for a state certificate with 100 signers,
240,000 with 67, and 250,000 for 256 bytes of a block, without a change to any stored format.

## Measurements

Whole transactions on anvil 1.7.1 (Osaka) with solc 0.8.39, for 100 validators and a 512 KiB block. The prototype handled one key table and one chunk.

| Call | Prototype | Now | Goal |
|---|--:|--:|--:|
| State certificate, 100 signers | 180,624 | 187,877 | 200,000 |
| 67 signers | 222,531 | 232,678 | 240,000 |
| 67 signers, and the contract computes y | 289,151 | 299,291 | |
| Opening of 256 bytes in one chunk | 241,800 | 239,163 | 250,000 |
| In two chunks | | 348,987 to 372,861 | **Missed** |
| In two fragments | | 475,918 to 513,546 | **Missed** |
| Range proof in one chunk, with its certificate of 67 signers | | 449,073 | |
| Opening of 10 KiB; of 130 KiB | | 1,286,019; 16,404,305 | |
| Deployment: two key tables; the verifier, of 17,947 bytes | 7.0 million | 5,592,011; 4,192,819 | |

The tests sign with known keys, to fix the number of signers. Three certificates of a real network of 100 processes, each with 67 signers, cost
232,282 to 232,690.

A quarter of the 256-byte ranges cross a chunk boundary, and those miss the goal. A chunk takes 16 compressions of about 6,000 gas, and has to be hashed
to its end whichever bytes are needed. Only another commitment would change that. An app can lay out its block so that no record crosses a chunk.

## Decisions

- **The verifier takes whole files,** and not a struct of fields. The file's version tells the epoch, so a later certificate format changes no function
  signature. The magic, version and network id cost about 640 gas of calldata.
- **Committees are kept by epoch.** One storage slot points to a record in contract code: the negated sum of all keys, and the addresses of key tables with 64
  keys each. A change of one seat then needs one new table and one new record. `getCommittee` is the only rule for accepted epochs, and the slot has 96 free bits
  for the time until which a closed epoch is accepted. Amendments themselves are absent, since the protocol has none. The contract is immutable, so adding them
  means a new deployment. By calculation, the slot, the record and the second table account for 7,300 of the 10,000 gas above the prototype at 67 signers.
- **Keys are in code.** In storage, each absent validator would cost six cold slots, 12,600 gas, against about 1,200 now with its addition. Several tables also lift
  the prototype's limit of 125 validators, and keep each transaction under the gas limit for 1,024.
- **The deployer is trusted for the keys.** Hashing the network file on chain would take 200 compressions for 100 validators, and its proofs of possession 100 pairings.
  Users must check a deployment's code anyway, and `getVoteKeys` makes the keys one more comparison.
- **The pairing gets all remaining gas.** The prototype capped it at today's price, so that an invalid point did not use up the call's gas. A repricing would have
  disabled an immutable contract for good.
- **A challenge carries the state's certificate.** Marking a blob id as invalid, and refusing states with that blob, is not enough. States may be skipped, so an app could
  post an invalid block at sequence 5 and settle 6, whose root depends on it. A challenge now stops its sequence and all later ones. Requiring every sequence instead
  would cost 309,000 gas a block.

## What failed

- Scanning the bitmap bit by bit in Solidity cost 240,418 gas for 67 signers. Visiting only the absent bits saved 7,756.
- `viaIR` ended with `std::bad_alloc` after 30 s, so the legacy pipeline compiles the contracts.
