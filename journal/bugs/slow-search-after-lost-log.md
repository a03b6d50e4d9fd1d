# After a lost log, a post without a sequence outlasted its timeout

Found by an independent test of the command line. A regression of [the search for a first attempt](guessed-retries.md).

**Symptom.** On a chain of 1,000 states, each post of an already stored blob, such as an empty block, took 11 to 21 s at a round trip
of 150 ms. At 500 ms it failed after 34 s, on every retry.

**Cause.** The search read one state in each request, 16 at a time, and gave each read the whole timeout again.

**Fix.** It requests the range at once, skips expired ranges, and ends at the call's deadline.

**Cost that remains.** Each such post verifies up to 1,024 certificates in one batch, until `synchronize()` is called.

**Test.** `a_lost_log_of_1000_states_is_searched_within_the_timeout_on_a_distant_network`, which failed after 33.5 s.
