# BLS arithmetic in AVX-512 IFMA lanes

## The problem

BLS field arithmetic took 45% of all busy time. For each block a validator spent 148 to 163 us on its vote and 65 to 110 us on the
certificate, and a writer 2 ms on two aggregates. No maintained library signs in vector lanes in constant time.

All figures come from a 32-core AMD EPYC (Zen 5) virtual machine with a load average of 70 to 580. They are CPU times, with the variants
alternated. Latencies were noise, and are not reported. Single operations are the minimum of 31 interleaved rounds of
`experiments/bls-lanes`, in us for each item; the medians were 5 to 40% higher, more so for blst than for the lanes.

## Signing

| Batch | 1 | 2 | 3 | 4 | 5 | 8 | 64 |
|---|---|---|---|---|---|---|---|
| blst's `sign`, as before | 148 | 148 | 147 | 149 | 150 | 148 | 149 |
| blst's `p1_mult` and one shared inversion: the fallback | 134 | 133 | 134 | 133 | 134 | 132 | 134 |
| Hash in the lanes, key inside blst | 132 | 105 | 99 | 94 | 99 | 90 | 90 |
| One point in each lane: the prototype | 194 | 92 | | 47 | | 24 | |
| Two layouts: the product | 91 | 44 | 45 | 36 | 39 | 24 | 23 |

**Batches are rare where it matters.** A validator with cores of its own, at 300 votes a second, signed 1.01 to 1.04 votes a batch. One of
100 on a shared machine signed 4.6 to 7.0, and one at 6,000 votes a second 6.8 to 7.9. The prototype broke even at two votes, so it would have
gained nothing at nominal load.

Hence the second layout. It puts a point's three coordinates into three lanes, and the independent products of one formula share a vector
multiplication. Two points then take 55 us to multiply, against 130 us for eight, so it serves up to four votes. The lanes now win at every
batch length. Of a lone vote's 91 us, about 27 are the square root, which is one serial chain. By calculation, giving the two halves of the key a
half vector each, and evaluating the isogeny's polynomials side by side, would save 12 us more. Neither is built.

**When a batch closes.** A vote cannot leave before its commit ends. So it waits until that commit starts or eight votes are together, and the
request that sees either signs for all. A signing task would be one thread's bottleneck, and a job on a pool costs two wake-ups.

## The other operations

| | blst, 1 | lanes, 1 | blst, 8 | lanes, 8 | blst, 256 | lanes, 256 |
|---|---|---|---|---|---|---|
| Hash | 57 | 53 | 54 | 12 | 55 | 11 |
| Decompress | 13 | as blst | 13 | 3.8 | 13 | 3.8 |
| Subgroup check | 40 | 23 | 40 | 7.2 | 41 | 7.3 |
| Term of one weighted sum | 47 | as blst | 28 | 7.8 | 8.3 | 4.3 |
| Weighted point with a bitmap of its own | 47 | as blst | 45 | 7.9 | 45 | 7.7 |
| Factor of a product of pairings | 540 | 177 | 151 | 50 | 100 | 34 |

The 81 ternary sums cost 15 us a point, so only the fallback keeps them. A pairing holds one element of the target field in six lanes, which
serves a lone check as well as a batch. Eight pairings side by side would need a second tower of fields, for 280 ns a line by calculation against the 500 measured. A
key's lines (68 us) and the sums of keys (55 us for 67) stay in blst.

With `experiments/signatures`, for 100 validators, as the best of three runs:

| us | blst | lanes |
|---|---|---|
| Verify one certificate of 67 signers | 831 | 394 |
| One of 256 certificates, all signed | 64 | 21 |
| The same, each lacking 33 random signers | 172 | 53 |
| Aggregate 67 votes | 870 | 493 |
| Find 33 invalid votes, on several threads (elapsed time) | 20,800 | 7,500 |

## Real traffic

A validator's whole CPU for a block, in us, from `certda bench` with 300 apps and the data in memory. Three alternating runs; a temporary
build had a switch for each variant.

| Variant | 4 validators, 6,000 blocks of 4 KiB a second | 4 validators, 300 a second |
|---|---|---|
| Before | 497, 459, 392 | 623, 640, 703 |
| Fallback | 428, 443, 363 | |
| Key inside blst | 360, 369, 308 | 580, 688, 746 |
| Lanes, each vote signed alone | 318, 290, 245 | |
| Lanes | 231, 203, 169 | 533, 619, 635 |

Keeping the key inside blst loses 50 to 110 us a block at nominal load and 130 to 170 us under load. It stays in
`experiments/bls-lanes/src/signers.rs`. At nominal load, most of what remains is not cryptography.

With 100 validators and 150 blocks of 32 KiB a second, a validator took 701, 612 and 704 us before, and 349, 356 and 359 us with the lanes. The writer
took 11.5, 10.8 and 12.3 ms, against 8.9, 9.1 and 9.9. Five of these six runs had a backlog or a p99 near a second, since other jobs occupied the cores.
An earlier single run of the old code, at a load average of 130, took 501 us and 9.8 ms, so the backlog inflates the gain.

A profile at 3,000 votes a second had 150 to 195 samples in the lanes on each of a validator's eight workers. The highest rate was not measured.

## Ed25519 stays in aws-lc

| One verification, us | Minimum | Median |
|---|---|---|
| aws-lc | 31 | 36 to 45 |
| curve25519-dalek 5.1, as Cargo builds it | 40 | 45 |
| The same with a 30 KB table for each of 300 keys | 28 | 33 to 44 |
| With its IFMA backend | 25 | 32 |
| With that and cached decompressed keys | 20 | 25 |

The IFMA backend needs a compiler flag for the whole build, which a package cannot set for `cargo install`. Without it dalek is slower, so both
libraries would stay, and would have to agree on every malformed signature. Batch verification accepts signatures that the single check refuses,
so validators could disagree. The gain of 6 to 20 us does not pay for that. This check is now the largest part of a batched block's cryptography.

## Checks of the key's arithmetic

- **Differential.** 2,124,840 signatures under 250,000 keys, and 50,000 products of pairings, equal blst's. The short tests add exceptional keys,
  the map's exceptional inputs, and points of every prime order in the cofactor.
- **Timing.** Welch's t for the key 1 against random keys, with 200,000 samples: 2.5 for one vote and 2.0 for eight, below the limit of 4.5. A
  deliberate leak of 2,500 loop iterations gave 47 and 5.6. Power and frequency side channels were not examined.
- **Selection.** Table entries are chosen by bitwise logic on a mask that passes through an empty `asm!`. With the blend intrinsic, the compiler
  may emit a masked load, which need not touch memory.
- **Zeroizing.** The digits are computed for each batch. Signing uses 88 KiB of stack, and 128 KiB are zeroed after it. A test compares the stack
  after two keys, and fails if only 1 KiB is zeroed. Vector registers are not cleared.

The independent review for constant time is in [lanes-review.md](lanes-review.md). Its verdict: signing may use the lanes.

## Cost of each operation

Measured for 100 validators on one core of an AMD EPYC (Zen 5) virtual machine that was running other jobs, with
`cargo run --release` in `experiments/signatures` and `experiments/bls-lanes`. Each figure is the range of the
minimum times of two or three runs. Batches have cached message hashes, and their times are for one certificate.

| Operation | With IFMA | Without |
|---|---|---|
| Hash and sign a vote: alone; as one of 8 | 91 to 94 us; 24 us | 134 to 138 us; 132 us |
| Verify one certificate with 67 signers | 0.39 to 0.40 ms | 0.83 to 1.08 ms |
| Aggregate 67 valid votes | 0.49 to 0.62 ms | 0.87 to 0.99 ms |
| Aggregate with 33 invalid votes: unexpected, on several cores; from known suspects | 8 to 11 ms; 0.5 to 0.7 ms | 21 to 32 ms; 0.9 to 1.0 ms |
| Load the network file, on several cores | 9 to 27 ms | 14 to 32 ms |

| Batch, in us | 4 | 16 | 64 | 256 | 2,048 |
|---|---|---|---|---|---|
| All validators signed | 87 to 101 | 34 to 42 | 23 to 29 | 21 to 31 | 21 to 29 |
| Without IFMA | 255 to 326 | 137 to 178 | 83 to 132 | 64 to 98 | 45 to 70 |
| Each lacks 16 of the same 33 | 192 to 209 | 157 to 183 | 54 to 64 | 37 to 44 | 30 to 37 |
| Without IFMA | 409 to 438 | 343 to 379 | 179 to 197 | 124 to 132 | 93 to 109 |
| Each lacks 33 random validators | 207 to 221 | 171 to 184 | 102 to 131 | 53 to 60 | 38 to 53 |
| Without IFMA | 427 to 533 | 374 to 752 | 322 to 512 | 172 to 330 | 103 to 111 |
