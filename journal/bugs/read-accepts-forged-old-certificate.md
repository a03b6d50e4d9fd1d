# `get --certificate` reported a state that retired keys had forged

**Found by** an independent test of the clients.

**Symptom.** The keys of an old epoch signed another root for sequence 0, with a stored blob. With all validators up, `get` and `prove` printed that state and exited with 0.

**Cause.** A certificate from a file was only verified offline, although a read by sequence has the validators confirm an old one.

**Fix.** Both commands read an old state by its sequence, and exit with 5 if the validators have another state or none.
A blob certificate is not confirmed: its id binds the bytes, so a forged one can only make a read fail.

**Cost.** A read by an old state certificate needs as many validators as a read by sequence. A read by blob id still needs only k holders.

**Test.** `a_read_by_an_old_state_certificate_needs_the_confirmation_of_the_validators`.
