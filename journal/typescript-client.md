# The TypeScript client: the core in WebAssembly

## Problem

The client verified certificates in pure TypeScript: 36 ms for one, 4.5 s for a network file of 100 validators, and so 23 blocks a second in a replay.
It had no erasure coder, so it could not check a block's bytes, and it knew only epoch 0. Each new rule had to be written twice.

## Building the core

| Question | Options | Chosen |
|---|---|---|
| AWS-LC does not compile to WebAssembly | A Cargo feature, which `--workspace` unifies across crates. Or dependencies by target | By target: ed25519-dalek there. No native build changes |
| Bindings | wasm-bindgen, whose command line tool must match the crate's version. Or three exported functions | Three functions: a Borsh request in, JSON out. The module imports nothing, so the host passes the batch's random seed |
| Loading | A `.wasm` file, which needs an asynchronous start and a rule in each bundler. Or Base64 in a generated script | Base64: `parseNetwork` stays synchronous. It costs a third more bytes, 1.2 MB, and 0.46 MB packed |
| A trap, as for a blob of 1 GiB | | The instance is discarded. A `Network` holds its own file, so it is parsed again at its next use, in a worker too |

blst is C, so building needs clang. A BLS library in pure Rust would avoid that, but then the client would not run the core's batch verification.

## Field arithmetic

blst's portable C multiplies 32-bit limbs in loops, with a carry after each product, and that was nearly all of the time. `certda-wasm` compiles blst again and replaces six
functions of the interface that blst fills with assembly elsewhere. 30-bit limbs let a column of 13 products fit in 64 bits, and the code is unrolled.

Node.js 20 on a Zen 5 at a load average of 70 to 110, with 100 validators and a random quorum in each certificate. All variants ran interleaved in one process. Minimum / median:

| Variant | One certificate, ms | A batch of 1,024, ms |
|---|---|---|
| blst's portable C | 6.27 / 8.56 | 1,041 / 1,193 |
| 30-bit limbs, and 64-bit additions | 2.60 / 3.83 | 437 / 519 |
| Also: square roots stay in limbs, and blst's small multiples use these additions | 2.68 / 3.80 | 423 / 485 |
| Also: additions without a branch | 2.52 / 3.77 | 381 / 491 |

The last two steps are near the noise. The first version passed its differential test against blst, and still rejected a valid network file: when blst converts a hash to a field element,
it adds an unreduced 384-bit value, and the replacement dropped the carry. The test had only reduced operands. Each function now states its precondition, and the client's tests
verify 300 signatures of the independent implementation.

On a real chain of 5,000 blocks, the first implementation took 27 to 35 ms for a certificate and 2.9 to 3.2 s for the network file, in the runs of the
[figures below](#speed). From a recorded response the client replays 2,400 to 2,900 blocks a second, so the rest is waiting for the gateway.
A batch therefore ends after 100 ms of reading. That change was not measured alone.

A replay could verify only the last signature of a batch, since the hashes prove the earlier headers. That would leave little more than the encoding, 0.07 ms a block.
It was not done: the caller gets each certificate with its timestamp, and may store or forward it.

## Old certificates

H5 and H8 of [epochs.md](epochs.md) accept a certificate of an epoch before the previous one only if f + 1 current validators confirm it. This client reaches only a gateway, and validators do not sign those confirmations.

| Option | Result |
|---|---|
| Refuse old certificates | After two amendments nobody can replay a chain from its start, or read an idle app's head. Available as `rejectOldCertificates` |
| Confirm each by the hashes up to a recent head | One read costs the rest of the chain, and an idle app has no recent head |
| Rely on the gateway, which applies H5 and H8, and report `epoch` | The default. The gateway can already withhold amendments and heads. A replay checks its last block against the head, so a forged past fails at the end |

Signed confirmations would remove this trust.

## The first implementation

It is now `test/reference`, extended to amendments from docs/formats.md. It gave the expected result for all 38 amendments of the vectors at its first run.
It was written with the Rust code at hand, so the order of its checks is not independent. The vectors' `expected` names depend on that order, which the specification leaves open.

## Speed

Three runs of `npm run benchmark -- NETWORK_FILE GATEWAY_URL APP_ID` with Node.js 20, on a local network of 100 validators with 5,000 blocks of 1 KiB and a newly started gateway.
The machine was a 32-core AMD EPYC that other jobs overloaded (load average 90 to 150).

| Operation | Runs |
|---|---|
| `parseNetwork`, as the first call | 228, 217, 226 ms |
| One certificate, median | 2.1, 3.4, 3.2 ms |
| A certificate in a batch | 0.21, 0.24, 0.24 ms |
| `replayBlocks`, with every signature and byte verified | 2,150, 1,780, 1,720 blocks a second |
