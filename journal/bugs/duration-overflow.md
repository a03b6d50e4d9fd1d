# One duration value panicked

**Found by** an independent review of input handling.

**Symptom.** `18446744073709551615s1000000000ns` panicked a gateway's connection (`?wait=`), the command line and both file parsers.

**Cause.** `humantime` 2.4.0 does not carry exactly 10^9 nanoseconds before it builds the sum.

**Fix.** One parser in `certda-core` serves all four. It gives the library one term at a time, and adds the terms with a checked sum.
Catching the panic was rejected, since an anonymous client could still fill the log with its message.

**Tests.** `a_sum_that_overflows_is_an_error`, and `other_texts_parse_as_in_humantime`.
