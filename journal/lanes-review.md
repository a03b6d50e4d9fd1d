# Independent reviews of the lanes

`certda-lanes` does its own arithmetic on the vote key, so it needed a review for constant time by someone who had not written it.
The reviewer was a model. **Verdict: signing may use the lanes.** The review covers `sign_messages` and what it calls, and not the pairing, which sees no secret.

The recoding and the formulas of the wide layout were replaced after this review. Their author [repeated the trace](bls-lanes.md#checks-of-the-second-round), and a [second review](#the-second-review) read them.

## Branches and addresses

A program forked one child for each of three keys (1, the group order less 1, and a random one), and stepped them together through
`sign_messages` with `ptrace`. It was built with the release settings (thin LTO) and the pinned compiler, and run on an AMD EPYC.
At every instruction it compared the general registers. The disassembly then gave the registers of each memory operand.

| | Narrow layout, 1 message | Wide layout, 8 messages |
|---|---|---|
| Instructions, the same for all keys | 787,895 | 1,681,385 |
| Memory operands with a register that depends on the key | 0 | 0 |
| Divisions, square roots, masked loads or scatters | 0 | 0 |
| Gathers | 5, in `from_words`, on the message and with constant indexes | The same |

The trace includes blst's conversion to affine coordinates. Under 500 addresses in libc were compared for control flow only.
The result holds for that compiler: repeat the trace when the toolchain changes.

## The source

| Question | Finding |
|---|---|
| Recoding | The division takes 256 steps with masks. A key is below `z^4`, so both halves fit in 128 bits, and 26 digits leave room for the carry |
| Table lookup | Reads all 17 entries, and blends them with `vpternlogq` |
| Exceptional cases | The formulas are complete on both curves, whose order is odd. The isogeny's kernel gives infinity as in blst, and reaching it takes a SHA-256 preimage |
| Lazy reduction | The largest operand is `12 * 130p`, against a limit of `2^16 p`. The largest signed limb is `37 * 31 * 2^52`, below 2^63. Every subtracted term is within its offset |
| Copies of the key | The digits, the stack and the projective signatures are zeroized. Vector registers are not |
| Variable-time instructions | **One finding, fixed.** On Intel CPUs without `MCDT_NO`, vector multiplications may take a cycle longer for some operands unless MXCSR is `0x1fbf`. Signing now loads that value. No such CPU was available to measure it |

Power and frequency side channels, and Intel's DOIT mode, which only the kernel can set, are out of scope, as they are for blst.

## The tests can fail

| Mutation | Fails |
|---|---|
| No zeroizing of the stack | `signing_leaves_nothing_on_the_stack_that_depends_on_the_key` |
| No special case for the map's zero denominator | `exceptional_inputs_map_as_in_blst` |
| One offset too few in the wide addition | The self-test, and five differential tests |
| An early return for a zero digit | `signing_time_does_not_depend_on_the_key`, with t = 108 against 0.9 |

## The second review

It covers the [second round](bls-lanes.md#second-round-near-the-roofline): the hint, the Eisenstein digits, the Jacobian formulas, the shared subgroup check, late votes, Ed25519 and the AVX2
assembly. The reviewer was a model that wrote none of it. **No input was found that gives a wrong signature, a wrong verdict or a panic.** It did not repeat the instruction trace or the timing test.

### Findings, all fixed

| Finding | Fix |
|---|---|
| Signing in blst left words that depend on the key on the stack. That is every vote on a CPU without lanes. With AVX2, a writer selects it by sending a lone proposal without a hint. Reading them takes access to the process's memory | That path zeroizes its stack too. The stack test now runs without hints and on blst, and failed before |
| The test of the shared subgroup check passed with half of the 84 sums unchecked | A test cancels two components in all digits but one, for each digit |
| The self-test omitted the affine additions, on which that check rests | It includes them |
| Only AVX2's field for BLS had a test with the largest limbs, and the inversion had only random inputs | Tests for IFMA, for both fields of Ed25519, and for the inverses of all `2^i + 2^j` and `2^i - 2^j`. All passed at once |

### The arguments

| Question | Answer |
|---|---|
| Can a hint select another point? | No. `g(x2) = Z^3 u^6 g(x1)`, `Z` is not a square, and the curve has no point of order 2, so exactly one candidate has a root, and it is not zero. `y0^2 = g0` forces `y1^2 = g1`, and both parities are checked. The cofactor is cleared afterwards in any case |
| Is the hint unique? | No: the sum plus `p` or `2p` is accepted if it fits in 382 bits, and gives the same points. Nothing stores, signs or compares a hint |
| Can it spoil another lane? | Only the inversion is shared, and a zero never enters it. A wrong hint makes its vector compute the roots, which costs time |
| The branch on `z = 0` | A partial sum and a digit differ by less than the shortest multiple of the group order until the last addition. So the branch depends on the key only for `2d`, where `d` is a digit, and on no hint. Keys come from a hash |
| The shared subgroup check | Let a point have a component `T` outside G1. For each digit, at most one of `-T`, 0 and `T` cancels the other terms, because the order of `T` is odd. So at most one weight passes, for 3 as for 11, 10,177, 859,267 and 52,437,899. If only the point with the weight 1 is outside, the first sum shows it |
| The weights | Every caller takes a new seed from the system. An import uses one seed for its two parts, which are both fixed before it is drawn. Proofs of possession have hashed weights, and a subgroup check each |
| Can a valid batch fail? | The affine additions handle equal and opposite points, and sums of points of G1 are in G1 |
| Late votes | The accepted sum is valid and in G1, so the residual of the union is that of the late votes. Two wrong votes that cancel in one check are accepted, as before, and their sum is the right one. In separate checks both are refused |
| Ed25519 | Both sides reduce `h`, require `s` below the order, use no cofactor, and compare encodings, so a second encoding of `R` fails. A key with a second encoding gets no table and goes to aws-lc. Those of small order are refused at registration, and nobody knows the logarithm of the others. The TypeScript client checks no Ed25519 signature |
| Bounds | The largest subtrahend of the Jacobian addition is `146p`, against two offsets of `128p`. AVX2 adds at most two uncarried products, or `56 * 2^58`. The inversion's 12 rounds stay below its `16p` |
| The assembly | It declares all 16 registers, reads only aligned elements and its constants, and does not claim to preserve the flags |
| Other targets | None was installed. With `x86_64` replaced in every `cfg`, the library and its unit tests pass clippy without a warning |

Removing the hint's parity check or its square check fails `crafted_hints_change_no_signature_in_any_lane`. Leaving one sum unchecked fails
`every_bit_of_a_weight_takes_part_in_the_subgroup_check`.

The reviewer then wrote the code for [unequal bitmaps](bls-lanes.md#third-round-unequal-bitmaps), which has had no independent review. It sees no secret key.
