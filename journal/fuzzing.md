# Fuzzing

## Problem

No input from a peer, an app or a file may panic a process. Most formats sit behind a checksum, a Merkle
root or a signature, which a fuzzer cannot guess, so plain byte fuzzing tests only the rejection.

## Getting past the checks

| Option | Outcome |
|---|---|
| Turn checksums off under `cfg(fuzzing)` | Rejected on paper: it puts test switches into the product, and the fuzzed code is no longer the shipped code |
| Replace the hash crate in the fuzz build | Rejected on paper: it also disables the index library's checksums, and reports crashes that no damage can cause |
| **Edit valid files, then recompute the checksums in the harness** | Chosen. It repeats 20 lines of the frame layout, and its seed generator fails if they drift from the store's |

The store has targets with and without recomputed checksums, because only the second kind can assert that
every value read is genuine. Recomputing reached 4,722 edges against 4,154. For the codec, fragments are edited
*before* the root is computed, as a dishonest app would.

## Results

Each target ran for 10 minutes of wall time at `nice 19`, on a 32-core machine shared with builds and
tests. During the first run the load average was mostly above 100, and the targets got a fraction of a
core: `requests` made 10.7 million executions then, and 34.2 million in a later run with more checks.
Rows marked * are from later runs. There was no AddressSanitizer.

| Target | Executions | Edges |
|---|---|---|
| `artifacts` | 4,900,958 | 1,273 |
| `audit_export` | 98,161 | 3,391 |
| `fragments` | 144,705 | 1,220 |
| `frames` | 6,247,534 | 148 |
| `gateway_parsers` * | 18,502,268 | 1,156 |
| `index_files` | 213,396 | 3,195 |
| `network_file` | 4,054,082 | 3,526 |
| `requests` * | 34,150,789 | 4,494 |
| `responses` | 1,969,951 | 2,164 |
| `store_damage` | 268,185 | 4,154 |
| `store_index` | 233,918 | 4,958 |
| `store_records` | 276,226 | 4,722 |
| `text_files` | 1,557,805 | 3,817 |
| `trace` * | 23,958,281 | 2,036 |
| `write_ahead_log` | 41,484,015 | 416 |

None of these runs failed. A 15-second trial had one crash: an entity tag with a space trips a
`debug_assert!` in the `headers` crate. Neither the release nor the development profile compiles
dependencies' assertions, so the fuzz profile now turns them off for that one crate, and keeps all others.

The file targets are the weakest: at 160 to 460 executions a second, they cover single edits well and
combinations thinly.

## A wrong oracle for proofs

A 60 s run of `artifacts` on `4a024ae` failed: it required that a proof which verifies names the fixture's blob id. The input differed from a seed in
one byte of the app id, changed alike in all three fragments. That is a true proof about another blob id, which anyone can make; only a certificate
implicates an app. The target now requires the fixture's proof exactly, apart from the app id and the size, and the blob id of that header.
A model that did not write the change found the old oracle wrong and the product right, since the Merkle root covers neither the app id nor the size,
and the new oracle as strict as is correct except that it accepts any size, although only sizes with the fixture's fragment length (0 to 192) may verify.
The target now checks that too.
