# `app grant` wrote a grant that could not be read

**Found by** an independent test of the command line.

**Symptom.** A quota of 2^63 or more gave exit code 0 and replaced the working grant. Every later command refused the file.

**Cause.** The TOML writer emits any `u64`, and the reader's integers are `i64`.

**Fix.** `--quota` has the limit that `--serial-number` had, in every command that takes it.

**Test.** `refuses_ambiguous_and_out_of_range_values`.
