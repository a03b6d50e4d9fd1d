# A final ancestor with an old signature never got its certificate

**Found by** an independent test of completion, on validator processes, with a dishonest app and one liar. The liar completed a backdated header, and the app hid a certificate of its successor. Replays then stopped at that header:

- With a retention, the app submitted the certificate after the header's signature had expired.
- Without one, the signers' disks were replaced, and they adopted the liar's signature from 40 years ahead, which was nearer to the certificate than the real one.

**Cause.** To [complete old chains in batches](serial-completion-of-chains.md), S14 had been relaxed: a vote in a completion supported votes for descendants.
Expiry and recovery both rely on an ancestor's signature being within one vote window of its descendant's certificate.

**Fix.** S14 is as before. A lower limit on the age was rejected by reasoning, since it leaves a gap of that length.

**Cost.** Pending headers older than the vote window take one round each again.

**Test.** `the_completion_of_an_old_header_supports_no_vote_for_its_successor`.
