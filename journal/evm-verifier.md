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
  keys each. A change of one seat then needs one new table and one new record. The same slot holds the time until which an ended epoch is accepted.
  By calculation, the slot, the record and the second table account for 7,300 of the 10,000 gas above the prototype at 67 signers.
- **Keys are in code.** In storage, each absent validator would cost six cold slots, 12,600 gas, against about 1,200 now with its addition. Several tables also lift
  the prototype's limit of 125 validators, and keep each transaction under the gas limit for 1,024.
- **The deployer is trusted for the keys.** Hashing the network file on chain would take 200 compressions for 100 validators, and its proofs of possession 100 pairings.
  Users must check a deployment's code anyway, and `getVoteKeys` makes the keys one more comparison.
- **The pairing gets all remaining gas.** The prototype capped it at today's price, so that an invalid point did not use up the call's gas. A repricing would have
  disabled an immutable contract for good.
- **A challenge carries the state's certificate.** Marking a blob id as invalid, and refusing states with that blob, is not enough. States may be skipped, so an app could
  post an invalid block at sequence 5 and settle 6, whose root depends on it. A challenge now stops its sequence and all later ones. Requiring every sequence instead
  would cost 309,000 gas a block.

## Amendments

The table above is from before amendments. With them, in epoch 1:

| Call | Gas |
|---|--:|
| State certificate, 100 and 67 signers | 189,983 and 234,955 |
| Opening of 256 bytes in one chunk | 242,294 |
| Amendment of 3.3 KB with no new key; with one; with 33 in both tables | 743,936; 4,351,797; 7,517,147 |
| With 3,000 kept grants; with 1,500 and 33 new keys | 11,963,757; 13,194,967 |

- **A new key copies its table,** for 3.3 million gas. A pointer for each seat would make that about 0.5 million, but each absent validator could then cost a cold account
  of 2,600 gas, up to 86,000 on every certificate. Both figures are calculated. Certificates are frequent and amendments rare.
- **The submitter supplies the new keys uncompressed.** The contract compresses them and compares, and the addition precompile checks that they are on the curve. No square root in Fp2 is needed.
- **The quorum is trusted for the other rules,** such as proofs of possession and key reuse. A quorum that breaks them could name its own keys anyway, and the EVM has no Ed25519.
- **An ended epoch expires only by time,** and not when two more epochs begin, as it does for validators (H5). Two quick amendments would otherwise take a challenge's certificates away during its period. The settlement contract [now applies the validators' rule](bugs/old-keys-settle-a-root.md) to everything else.
- **A challenge needs certificates of unexpired epochs.** Accepting any epoch there would let leaked, retired keys stop an honest app for good. That leaves three ways for an app to outwait a challenge:

  | The app | Is stopped by |
  |---|---|
  | Submits a state just before its epoch expires | `submitState` requires the epoch until the deadline, and the constructor a period within the grace period |
  | Has an invalid blob proven in an early epoch, and uses it as a block later | [A renewal in each epoch](bugs/verdict-of-an-expired-epoch.md). The first answer, that a later promise on the blob renews it, was read from the code and was wrong |
  | Keeps an invalid block pending until the certificate of its proof has expired. Validators return the stored one, and sign no new one | `recordInvalidEncoding`, which the auditor calls in time. `challengeAncestor` then links the block to a current state |

- **An amendment that exceeded one transaction** stopped the verifier in its epoch. The protocol allows 16,384 kept grants, which is 512 KiB at 120,000 gas for each KiB.
  The contract reads none of them, so the submitter could supply BLAKE3 chaining values in place of those chunks. That was [built later](bugs/large-amendment-stops-the-verifier.md).

## What failed

- Scanning the bitmap bit by bit in Solidity cost 240,418 gas for 67 signers. Visiting only the absent bits saved 7,756.
- With amendments the verifier had 24,800 bytes of code, above the limit. 1,000 optimizer runs made an opening cost 250,029 gas; 100,000 runs give 23,219 bytes and 242,294 gas.
- `viaIR` ended with `std::bad_alloc` after 30 s, so the legacy pipeline compiles the contracts.

## The game

`contracts/test/settlement-game.test.ts` has a dishonest app and one faulty validator of four choose among hiding, revealing, extending, submitting, amendments and expiry. The auditor runs only the manual's commands, on real processes and anvil.
CI plays six fixed orders and an honest app. 72 random orders settled no invalid block: seeds 1 to 12 and 100 to 131 with an unlimited retention, and seeds 21 to 32 and 41 to 56 with `GAME_RETENTION_SECONDS=40`.
The faulty validator signs for the app and is otherwise silent. One that lies about its locks, or returns an earlier epoch's certificate, is tested only in the simulation. The game's amendments change no keys.
