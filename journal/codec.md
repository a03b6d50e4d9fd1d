# The erasure codec

## Problem

A client encodes every block, and an auditor re-encodes every block that it reads (S1). The goal was to beat
commonware-coding on encode, systematic read and parity read, at 512 KiB and 34 of 100 on one core. The floor is
100 leaf hashes at 3.0 us plus 124 us of transforms: about 425 us for an encode or a systematic read.

All figures are from one thread of a 32-core AMD EPYC (Zen 5) virtual machine **shared with compilers and test
clusters** (load average 9 to 20). The same case varied by up to 2 times between rounds, so cases run in alternating
rounds, and the best round is the nearest to an idle core.

## Result

`cargo run --release` in `experiments/codec-comparison`, three runs of seven rounds. Cells are in us: the best
round, then the median of each run. A read checks 34 fragments, decodes, checks the encoding, and compares the bytes
with the input. A mixed read lacks every third data fragment.

| 512 KiB | certda | commonware-coding 2026.11, SHA-256 | the same, BLAKE3 |
|---|---|---|---|
| encode | **505**; 810, 659, 571 | 715; 1,087, 885, 772 | 1,259; 1,652, 1,385, 1,291 |
| systematic read | **591**; 885, 752, 636 | 768; 1,169, 984, 888 | 1,320; 1,864, 1,451, 1,386 |
| mixed read | **864**; 1,368, 1,022, 950 | 1,502; 2,584, 2,152, 1,632 | 2,060; 3,258, 2,336, 2,113 |
| parity read | **771**; 1,261, 983, 868 | 1,474; 2,507, 1,860, 1,626 | 2,026; 3,185, 2,341, 2,155 |

Commonware's SHA-256 is its faster option because it hashes 16 shards in one SIMD pass; the benchmark uses its
batched `check_many`.

| certda, best round; worst median | 1 KiB, us | 16 MiB, ms | 64 MiB, ms |
|---|---|---|---|
| encode | 51; 54 | 16.7; 18.8 | 70; 97 |
| systematic read | 94; 97 | 19.7; 22.0 | 83; 120 |
| mixed read | 99; 104 | 29.3; 33.6 | 118; 181 |
| parity read | 100; 105 | 26.7; 29.7 | 98; 157 |

Single rounds of the 64 MiB reads took up to 420 ms. The cause was not found; waiting for huge pages is a guess.
A process that encodes 64 MiB peaks at 197 MiB resident, 3.1 times the blob.

## What each change gained by itself

### Leaf hash: zero-extended BLAKE3

| 100 leaves of 15,424 bytes, one at a time | Best round, us |
|---|--:|
| SHA-256 | 1,181 |
| BLAKE3 | 922 |
| BLAKE3, zero-extended to 16 KiB, copy included | **352** |

Sending 16 KiB fragments would avoid the copy, but store 3.125 times the payload before metadata instead of 2.94.
The index goes into the BLAKE3 key, because a prefix would push the input past the 16 KiB boundary. Tails of up to
4 KiB are not extended, so that small blobs do not hash mostly zeros; that threshold is an estimate, not a measurement.

### Transforms: Commonware's engine, with a decoder of our own

| Best round, us | Parity | Mixed decode | Parity decode |
|---|--:|--:|--:|
| reed-solomon-simd 3.1 | 327 | 1,794 | 1,790 |
| Commonware's `Encoder` and `Decoder` | 170 | 834 | 838 |
| Commonware's engine, composed in `reed_solomon.rs` | **142** | **266** | **167** |

34 of 100 is a bad case for the libraries' decoder. They pad 34 to 64 points and add 66, which makes 130, so they
transform 256 points twice. The Lagrange sum splits by coset of 64 points, which needs one small inverse transform
for each coset that holds a fragment and one forward transform in total. The code itself is unchanged, and a property
test compares its parity with the library's. All symbol arithmetic is still the engine's; we only add logarithms.

The libraries' default coders choose between two different codes by `n`. We fix the low-rate one, so that the
specification has one case.

### Stripe width and alignment

One process, alternating rounds, page faults turned off through `GLIBC_TUNABLES`; medians of the parity stage.

| Stripe width in 64-byte blocks | 5 | 9 | 17 | 32 | 33 | 61 | 121 | 241 | whole fragment |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 512 KiB, us | 205 | 181 | 177 | 171 | 175 | 156 | 155 | 173 | 173 |
| 16 MiB, ms | | 9.0 | | | 8.0 | 7.5 | 8.1 | 7.5 | 12.5 |

We chose 64 blocks (256 KiB a coset). Two guesses were wrong: that stripes which fit in L1 would win, and that an odd
width would avoid cache set conflicts (32 and 33 are equal). A work area offset by 16 bytes, as `malloc` returns it,
took 206 us instead of 175.

### Page faults

The first version allocated a `Vec` for each fragment. The comparison hid the cost at 512 KiB, because its other
cases had already grown the heap. A profile of one read case alone had about 30% of its samples in the kernel, and
16 MiB encoded in 44 ms, but in 21 ms with glibc's trimming turned off. A library cannot choose the allocator, so
`buffer.rs` maps its own buffers. Each row removes one feature; medians of three alternating processes:

| | 512 KiB encode, us | 512 KiB systematic read, us | 16 MiB encode, ms |
|---|---|---|---|
| As shipped | 748, 590, 540 | 682, 723, 723 | 17, 25, 17 |
| Every buffer a fresh zeroed `Vec` | 645, 832, 687 | 2,977, 2,238, 2,415 | 22, 17, 22 |
| No huge page advice | 565, 541, 792 | 599, 589, 865 | 43, 39, 42 |
| No reuse of verified leaves | 774, 535, 594 | 824, 763, 844 | 25, 20, 26 |

So the pool saves a read two thirds of its time when glibc trims after each one, and huge pages halve the time for
large mapped buffers. In the 16 MiB encode loop one large `Vec` did as well as the mapping. The pool is global, not
thread-local, because network threads drop the fragments that a worker thread coded. It costs up to 16 MiB of idle
memory, and one parity fragment keeps the whole parity buffer alive.

### Reusing verified leaves

A reader has already hashed 34 fragments. It reuses a leaf only if the re-encoded fragment has equal bytes, so a
decoder bug cannot make an invalid encoding pass. This saves 40 to 140 us a read (last row above; the encode columns
of that row show the noise).

## What is left

An encode is at 1.2 times the floor, and hashing is 70% of it. The decoder's row XORs use the library's `xor`, which
compiles to SSE2 and takes about 15% of a mixed read; a wider one needs runtime CPU dispatch of our own. At 1 KiB the time
goes to the 227 single-block hashes of the tree, and the `blake3` crate has no public interface to batch them.

## Checked by the [reviews](independent-reviews.md)

- **Erasure code.** Fragment lengths are positive multiples of 64 bytes and checked before decoding. Indexes are distinct and in range. The verdict
  compares roots, and reuses a leaf only for equal bytes. (Review 1)
- **commonware-cryptography 2026.12.0.** Its transforms need a power-of-two size, zeros after the truncated size, and `skew_delta + size <= 65536`;
  `mul` takes `GF_MODULUS` as 1, and `log[0]` is `GF_MODULUS`. The codec meets each, with at most 512 points a coset and 1,200 in all. The codec's
  tests also passed with every `n` from 4 to 1,024, and with the AVX2 and scalar engines in place of the default one. NEON was not run. (Review 3)
