# BLS and Ed25519 arithmetic in vector lanes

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

## Ed25519 stayed in aws-lc at first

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

## Second round: near the roofline

On a Xeon, signatures were still 141 us of a validator's block with IFMA, and 362 us without. Times below are from the EPYC at a load average of 40 to 100, in
us for each item, as the minimum of 31 rounds of `experiments/bls-lanes`. Signing in blst, the control, took 115 us in every run that is quoted.

### A vote

The unit is a product with its reduction. A square counts 0.77, and two products with one reduction 1.5. These counts are calculated.

| Step | Before | Now | How |
|---|---|---|---|
| Two square roots | 750 | 55 | The writer's hint, checked in blst's arithmetic |
| Sum and isogeny | 170 | 100 | Both denominators are powers of the kernel's polynomial, of degree 5 |
| Cofactor | 510 | 430 | Jacobian doublings take 5.8 for 7.05 |
| The key's doublings | 880 | 730 | The same |
| The key's table and additions | 700 | 610 | 11 affine entries and 43 digits, for 16 projective entries and 52 digits |
| **Total** | **3,010** | **1,925** | |

**The limit is 190 doublings, or 1,100 products.** A multiplier that also clears the cofactor has a norm of 2^381, and the endomorphism halves its length once. So merging
the cofactor into the key saves nothing. Products are now 70 to 75% of the time.

| Votes in the batch | 1 | 2 | 3 | 4 | 5 | 8 |
|---|---|---|---|---|---|---|
| IFMA, before | 81 | 40 | 42 | 31 | 33 | 21 |
| New formulas and digits | 79 | 39 | 44 | 33 | 30 | 18 |
| And the hint | 58 | 29 | 35 | 27 | 25 | 16 |
| AVX2, before | 120 | 116 | 116 | 86 | 92 | 86 |
| New formulas and digits, and the narrow layout | 140 | 112 | 95 | 71 | 83 | 69 |
| And the hint | 99 | 89 | 68 | 51 | 60 | 50 |
| And products in assembly | 96 | 84 | 63 | 48 | 55 | 48 |

The formulas, the digits and the isogeny were not timed apart. The IFMA row with the hint also moved three and four votes back to the narrow layout, which gained 2 to 3 us.

**The hint** has 48 bytes for two roots: their sum and the two curve equations determine both (`hint.rs`). That is 0.009 of a 512 KiB block at 100 validators, and
takes the writer about 30 us. Each validator saves 3 us with IFMA in a full vector, 20 us on a lone vote, and 20 to 40 us with AVX2. Checking it takes one inversion for the batch. A
missing or wrong hint makes its vector compute all roots as before, after at most 4 us of checks.

**The digits** are Eisenstein integers. A point's six unit multiples cost at most one product, so 11 entries cover the 64 residues modulo 8. The Jacobian additions
are incomplete. Their operands can be equal only in the last one, for a key that is twice its own last digit. Signing then sees `z = 0` and calls blst. A test has all such keys.

**AVX2** now has the narrow layout too, so only a lone message without a hint goes to blst, which is faster for that. Its products are blocks of assembly: the compiler had spilled and moved the 14 columns.

| Not built | Why |
|---|---|
| The hint is the hash itself | Checking it takes the cofactor's 64 doublings anyway. Signing it unchecked would sign any message |
| The writer clears the cofactor of the aggregate | A vote outside the subgroup reveals the key modulo the cofactor, whose largest prime has 26 bits |
| Affine doublings with shared inversions | 7 products, for 5.8 |
| A sliding window, since the key is fixed | Its pattern of additions is the key |
| Eight limbs of 49 bits in double-precision FMA | By calculation 180 cycles on Zen, for about 280. But 365 on Skylake, whose adders share the multipliers' ports |
| Eight lanes with AVX-512F | Zen 2 and 3 have none, and `CERTDA_DISABLE_IFMA=1` would no longer stand for them |

### A batch of certificates

The 81 ternary sums of the subgroup check and the weighted sum were separate. Now the ternary coefficients are the digits of the weights, so 84 sums give both.
Buckets for four digits at a time cut the additions from 54 to 23 a point.

| Weighted sum and subgroup check of 256 signatures | IFMA | AVX2 |
|---|---|---|
| A check of each point, and the sum | 10.1 | 31.1 |
| Digit sums in blst's arithmetic | 9.8 | 15.0 |
| Digit sums in the lanes | 5.3 | 15.5 |

**Wrong guess:** that these affine buckets would also halve the weighted sum of the messages. They took 3.7 and 8.2 us, against 3.6 and 7.2. Products were only a third
of that time, and gathers and planning the rest. The messages keep the earlier sums.

With `experiments/signatures`, old and new at the same time on two cores, which were swapped for the second run. These include a decompression, 3 us or 11 us, that an app's hint saves.

| One of 256 certificates | IFMA, before | Now | AVX2, before | Now |
|---|---|---|---|---|
| All signed | 19.5, 18.9 | 14.6, 14.9 | 55, 54 | 38, 40 |
| One in four lacks a signer | 34, 30 | 26, 28 | 105, 85 | 93, 63 |
| Each lacks 33 of 100 | 51, 51 | **63, 63** | 184, 178 | 130, 118 |

The loss in the last row was [probably noise](#third-round-unequal-bitmaps). With 128 certificates it appeared in the full benchmark too, and not when that case ran alone (63.7 against 64.3).
Without IFMA, unequal bitmaps remain the largest cost: each takes 90 us for a Miller loop in blst, and 40 us for its weight.

The aggregator now checks late votes together with the accepted ones. When all have voted, that is the total key with its cached lines, which saves 60 us and a sum of keys. It was not timed.

Weights of 64 bits would halve the cost, and some Ethereum clients use them. We kept S6's 128.

### Ed25519 in the lanes

With cold caches the table check was the largest single item of a block, at 43 us. A batch across signatures would have needed a queue. But the 96 additions of one check are
independent, so they fill the lanes by themselves. Entries are affine, so a table takes 12 KiB for 20, and the limit is 4,096 apps.

| `KeyTable::is_valid_signature` over 2,000 keys, three runs in turn | us |
|---|---|
| Tables of dalek's points | 26.5, 28.3, 29.5 |
| AVX2 | 16.6, 17.2, 16.8 |
| IFMA | 6.0, 7.2, 7.3 |

The last inversion takes 1.3 us with variable-time division steps, so sharing it is not worth an interface. A table takes 90 us to build, or 180 with AVX2. A CPU
without lanes now has no tables, and calls aws-lc. The equation, and so the set of valid signatures, is unchanged.

### Checks of the second round

The author made these. An [independent review](lanes-review.md#the-second-review) followed.

- **Differential,** for each backend: 2,124,840 signatures under 250,000 keys equal blst's, with right, wrong and absent hints. 2,000,000 Ed25519 results equal dalek's, with keys
  that have components of small order. Every hint with one bit changed is refused, as are the three other sums of roots.
- **IFMA trace.** Four keys were stepped together, as in the [review](lanes-review.md): 606,971 instructions for one vote and 1,275,204 for eight. No branch and no address differed. About 300
  addresses in libc were compared for control flow only. One comparison has a masked memory operand, and its mask is a constant.
- **AVX2.** With the key undefined, memcheck reports four branches for 1, 2, 4 and 5 votes together, the number of checks for `z = 0` in a vector, and the self-check of blst's inversion.
- **Timing.** Welch's t, with the deliberate leak in parentheses: IFMA 2.4 (68) for one vote and 0.7 (18) for eight; AVX2 2.2 (27) and 1.5 (3.1). **The last one fails on its
  control, as in the first round,** so it shows nothing and must be repeated on an idle machine.

## Third round: unequal bitmaps

With slow or dead validators nearly every bitmap differs. A batch then needs a weighted message for each bitmap, a sum of those for each absent validator, and a Miller loop for each.
Times are us for one certificate, with cached hashes and hints, from `cargo run --release --bin bitmaps` in `experiments/signatures`. Each is the range of the minima of four
alternating runs on the EPYC, at a load average of 200 to 450.

**The loss from 51 to 63 us did not reproduce.** Just before and after the shared subgroup check, that case took 41 to 43 and 39 to 41 us alone. In the full benchmark it took 51 and 82 us
before, and 53 and 55 us after. So one binary varies by more than the loss.

| 256 that each lack 33 of 100, with a switch for each change | IFMA | AVX2 |
|---|---|---|
| None | 40 to 47 | 107 to 112 |
| Only the absent validators' sums in buckets | 27 to 35 | 103 to 134 |
| Only a Miller loop in each lane | 35 to 42 | 94 to 120 |
| Only the weights in AVX2 lanes | | 87 to 93 |
| All | 25 to 30 | 65 to 66 |

- **Buckets.** The 100 sums took 33 additions a point in blst, and several inversions each. Now a window of validators sorts the points by who is absent, which leaves about 19 additions, in the lanes.
- **Normalized lines.** A validator's cached lines are divided by their first coefficient. A line then takes 18 sums of two products, with one pairing in each lane. Each lane needs its own squarings.
- **Weights.** The tables of IFMA now compile for AVX2 too. From 32 terms on, a sum is no faster than in blst.
- **The plan** asks the backend for the cost of each kind of loop. One ratio for all CPUs chose a loop for each bitmap too often.

| Batch | IFMA, before | Now | AVX2, before | Now |
|---|---|---|---|---|
| 256, all signed | 11 to 13 | 11 to 14 | 26 to 33 | 26 to 33 |
| 256 that lack 1 of 100 | 28 to 34 | 21 to 25 | 85 to 119 | 57 to 73 |
| 256 that lack 4 of 20 | 21 to 25 | 19 to 22 | 69 to 100 | 48 to 52 |
| 256 that lack 16 of 33 | 27 to 33 | 21 to 27 | 80 to 117 | 53 to 55 |
| 256 that lack 33 of 100 | 44 to 56 | 27 to 33 | 114 to 147 | 76 to 79 |
| 64 of those | 102 to 119 | 54 to 68 | 252 to 343 | 162 to 187 |
| 16 of those | 155 to 200 | 160 to 207 | 290 to 400 | 275 to 280 |

By calculation, a key's first use takes about 30 us more, and the self-test 1 to 2 ms more.

**Wrong guess:** that 12 loops would repay the squarings. With IFMA, 16 certificates that lack one signer each went from 56 to 76 us. The lanes now start at four vectors.

Not built: weights with Jacobian formulas and Eisenstein digits take 760 products for 830 by calculation, and have exceptional cases.

## Cost of each operation

These figures precede the second and third rounds, whose tables have the ones that changed.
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
