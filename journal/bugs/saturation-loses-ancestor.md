# Recovering validators discarded a final header for three rivals

**Found by** an independent test of the protocol, on seven validator processes with one liar.

**Symptom.** An app hid the certificate of sequence 1, while rival locks kept sequence 0 pending. The liar answered each recovering voter first, with three rivals of sequence 0.
After four disk replacements in turn, the app published the certificate. Sequence 0 was final, and nobody had its header.

**Cause.** A saturated sequence discards further locks. That is safe for voting, but the locks were also the only copy of an ancestor's header.

**Rejected,** by argument:

| Option | Why it fails |
|---|---|
| Keep the headers that `k` peers report | The `2f + 1` answers may include only one correct voter |
| Keep the most widely reported, or those that a lock names as its predecessor | `f` liars outnumber that voter, and the app signs successors for the rivals too |
| Keep one header for each answering peer | Once every voter has recovered, each holds `n` candidates and cannot tell which to pass on. A second round of replacements loses the header |
| Keep all | Liars add new rivals in each recovery, without a bound |

**Fix.** On request, a validator signs an *attestation* of the header that it voted for at a pending sequence. A recovery ends by collecting, from `2f + 1` peers, their own attestations and those that
they have collected. It keeps the latest of each validator. A liar can replace only its own, so the final header stays among at most `n`, through any number of recoveries. When a certificate covers
the sequence, those headers become ancestors, and completion certifies the one that its successor names. The voting rule does not read them.

The same step repairs a related case. A liar could report the right header with a signature far in the future, which no validator would complete. The attested signature now takes its place.

**Cost.** A new request, and a new record in format version 3. A recovery makes one more request to each peer for each sequence that is still pending, and checks up to `n` Ed25519 signatures for it.
By calculation, with n = 100 an app that keeps 128 headers pending takes about 1 MB on a recovered validator, and about 2.5 MB with 33 liars. None of this was measured under load.
A peer of an earlier release counts as one with no attestation, so the protection is complete only once all validators are upgraded.

**Tests.** `a_final_header_survives_new_rivals_in_every_recovery` and `a_final_header_survives_a_signature_with_a_future_timestamp` replace each voter's disk three times, with forged attestations in the second round. Both failed before the fix.
