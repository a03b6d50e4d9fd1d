# An amendment with many kept grants stopped the verifier

**Found by** the verifier's gas measurements.

**How it showed.** Beyond 1,500 to 3,000 kept grants, `submitAmendment` exceeded a transaction's gas. The verifier then trusted its last epoch for ever.

**Cause.** It hashed the whole amendment, at 120,000 gas for each KiB.

**Fix.** `submitPrunedAmendment` takes BLAKE3's chaining value in place of each chunk that holds only kept grants. Every field that the contract reads is in a chunk that it hashes with that chunk's counter, so none can be forged or moved. 16,384 grants cost 4.2 million gas. By calculation, that makes 12 million with 33 new keys of 100. Still open: each changed table of 64 keys costs 3.3 million gas, so five exceed a transaction. That takes over 256 validators, and five seats in one amendment.

**Cost.** The verifier has 24,030 of the 24,576 bytes that a contract may have.

**Test.** `contracts/test/large-calls.test.ts`, and `known_issue_an_amendment_with_new_keys_in_five_tables_exceeds_a_transaction`.
