# A validator that recovered with a wrong clock was `ready` without its fragments

Independent tests of the store and of the operator's procedures found it. A replacement host booted with its clock an hour behind, reported `ready` with no
fragment, and denied certified blobs. Three such replacements in turn lost them.

**Cause.** A full comparison covered the timestamps from the own clock less the retention to the own clock plus twice the allowance, and counted as complete.
Repair and completion also judged expiry by the own clock.

**Fix.** A full comparison has no upper bound. Its lower bound, repair and `ready` use the [agreed time](../agreed-time.md). It costs no further request.

**Test.** `a_validator_with_a_wrong_clock_is_ready_only_with_all_fragments` replaces every disk under a clock that is a day behind or ahead, and reads the fragments at each `ready`.
