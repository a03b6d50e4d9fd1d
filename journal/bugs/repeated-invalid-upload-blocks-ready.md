# With a retention, two uploads of one invalid blob kept validators from `ready`

**Found by** an independent test of the core, with no faulty validator. An app uploaded an invalid encoding to `k` validators, waited for its proof, and signed the blob again.
A validator that restarted was not `ready` after 300 s, and `audit availability --all` exited with 3.

**Cause.** The first proof expires before the second votes, so their holders proposed it again. The others knew of no later promise, and answered with the old certificate. That was neither a vote
nor a refusal, so the votes were neither resolved nor given up.

**Fix.** A voter that has a certificate asks the proposer for a later proposal of the app, and admits it [like a first one](proof-short-of-votes-blocks-ready.md). The app pays the blob's size for the renewal.
The proposer counts an old certificate as a refusal.

**Cost.** One round trip before a voter answers with its certificate.

**Test.** `a_repeated_upload_renews_its_proof`.
