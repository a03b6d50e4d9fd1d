# Posting a replaced header again led to a false equivocation

An independent test of the clients suspected it from the code, and a test with scripted validators confirmed it.

**Symptom.** A writer signed H1 and H2, which reached one silent validator, and their blobs expired. Its successor sent the intent of a replacement for H1 and died, and that blob
expired too. A third writer posted the content of H1 again, and then signed an ordinary rival of H2.

**Cause.** A new round keeps only the intents that form a chain. H2 did not follow the replacement, so the writer forgot it, although H1 could still return.

**Fix.** If a replacement's intent is above the head, the sequences of the consecutive intents after it need denials too.

**Cost.** After a crash during a replacement, up to one window of blocks is written one at a time.

**Test.** `reposting_a_header_after_an_expired_replacement_causes_no_equivocation`.
