# An independent review of signing in the lanes

`certda-lanes` does its own arithmetic on the vote key, so it needed a review for constant time by someone who had not written it.
The reviewer was a model. **Verdict: signing may use the lanes.** The review covers `sign_messages` and what it calls, and not the pairing, which sees no secret.

The recoding and the formulas of the wide layout were replaced after this review. Their author [repeated the trace](bls-lanes.md#checks-of-the-second-round), which is no independent review.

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
