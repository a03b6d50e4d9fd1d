# Proving a byte range of a block

## Problem

An auditor that found a bad transaction could prove it only by sending the whole block, which the receiver had to encode again.
A contract cannot do that. The blob id is stored in every certificate, so the commitment could not change.

## Options

The code is systematic, and a Merkle leaf is a BLAKE3 hash, which is itself a tree over 1 KiB chunks. The figures are for 256 bytes of a
512 KiB block on 100 validators, without the certificate. Gas is from a throwaway verifier that handled one chunk.

| Unit of the proof | Bytes | Gas | |
|---|--:|--:|---|
| A whole fragment | 15,424 and its path | 1,940,808 | It grows with the blob: 1.9 MB at 64 MiB |
| Whole chunks | 1,448 | 241,800 | Chosen |
| A chaining value, and the rest of its chunk | 712 to 1,096 | 158,400 to 200,643 | Rejected |

The third saves only the blocks before the range, so its worst case is that of the second. It lets the prover choose the compression function's
starting state, which needs a stronger assumption than the hash's collision resistance. The `blake3` crate has no supported way to compute it either.

## Design

- **One traversal for any range.** A proof for each chunk would repeat the upper levels, and leave contiguity to the verifier. Instead the Merkle
  tree and the fragments' BLAKE3 trees are treated as one tree, with a hash for each maximal subtree outside the range. The prover and the verifier
  run the same function, and differ only in where a sibling comes from.
- **The verifier adds the padding.** `data` is a contiguous slice of the blob, and zeros are never sent. Its exact length must be checked, since
  trailing zeros hash the same. With that, a range has exactly one valid opening, which the tampering test and the fuzz target assert.
- **The certificate is in the file,** so that `certda verify` needs nothing else. The opening is a separate type, because a contract that has
  already accepted the state needs only that.
- **The prover encodes the blob again.** The path includes hashes of parity fragments. A read has just computed those, but returns only bytes. Keeping
  its tree would save about 0.55 ms for 512 KiB, and would have touched every read. Building from bytes also gives the offline prover.
- **Not built: proving from one fragment.** A validator could serve a range from its own fragment, at a 34th of the download. The result would
  not be checked against the encoding, and honest provers would then prove bytes of invalid encodings.
- **The limit is 1 MiB.** Above it the proof costs as much to check as `certda verify --blob`.

## Measurements

File sizes with a state certificate, over all 524,033 offsets of a 256-byte range in a 512 KiB block on 100 validators:

| Range | Share of the offsets | Bytes |
|---|--:|--:|
| One chunk | 74.8% | 1,722, or 1,658 in the last chunk |
| A chunk and a fragment's last 64 bytes, or the reverse | 0.8% | 1,754 to 2,042 |
| Two chunks | 23.2% | 2,682 to 2,810 |
| Three chunks, across two fragments | 1.2% | 2,874 to 3,034 |

In a 4 MiB block one chunk takes 1,818 bytes. In the test profile on a busy machine, opening 256 bytes of an encoded 512 KiB blob took 12 us, and
verifying the opening 3 us. The whole block took 0.7 ms each way. The fuzz target ran 542,459 inputs in 5 minutes without a failure.

## What a proof does not show

An opening of an invalid encoding verifies, and a test vector pins that. No short proof can exclude it with this commitment, since validity is a
statement about all n fragments. Every verifier's output or documentation says so.

## The limit on siblings was too low

The limit of 64 counted only the two ends of a range. But the zero extension of each fragment inside it is up to three further siblings, so a proof of a whole block of 140 KB on 100 validators
could be written and not read. A property test found it by chance. The limit is now 1,024 in all three verifiers, above the bound of 3 * 257 + 60. Test: `a_range_across_many_zero_extended_fragments_verifies`.
