# After a shorter retention, replacing validators lost certified blocks

**Found by** an independent test of amendments, on 0.3.0, with no fault at all. Operators shortened the retention, an app posted three blocks and idled,
and the seats were replaced by the runbook. From the second replacement on, each successor was `ready` after 60 s without those fragments.
After the last one, a quorum denied the blocks.

**First cause.** Several validators can collect the commits of one amendment, so it has certificates with different timestamps, and each process keeps one.
A certificate's expiry depends on that timestamp after a shorter retention. Peers answered `ConfirmCertificates` with their own result, and the requester
compared it with its own. A successor with the earliest or the latest copy confirmed no old certificate.

**Second cause.** A full comparison ignored every unconfirmed certificate above the accepted head, and left it to the suspension, which delays `ready` for only 60 s.
So any unconfirmed head lost its blob in the same way.

**Fix.**

- A peer sends the timestamp and the epoch of its copy, and the requester computes all times. `CertificateTimes` no longer has an encoding, so no two processes can compare it.
- A peer that lists an unexpired, unconfirmed head does not count in a full comparison while this validator lacks a certificate for that blob,
  unless a poll shows that the blob cannot have k holders. A comparison needs at least 2f of the 3f peers, so it meets one of any f + 1 that list a blob.
- One more timeout could end the wait for an unexpired blob: that for a blob past its own promise, but within an earlier epoch's retention. It now starts only once readers may report the blob as expired.

**Other uses of an amendment's timestamp.** The expiry that a reader reports and `is_vote_expired` use it too. Both are local decisions that need the validators' answers as well,
and neither is earlier than the certificate's own promise. Validators delete by the time at which they left the epoch, and not by that timestamp.
The TypeScript client uses the same Rust code, and compares no such time with another process's.

**Why 130,000 seeds missed it.** The simulation signed each amendment once, so all processes had one certificate. Its retentions of 10 to 60 s also ended before every seat had been replaced.
Now the validators and the network file have three different certificates of each amendment, and the seeds from 290,000 replace every honest seat within a long retention.
The check of `ready` covers every blob that was certifiable before the validator's start, and not only those that it signed.

**Rejected:** a stored and listed obligation to repair a blob whose certificate is unconfirmed. It needs a new record and a second inventory, and gains only progress in the case below.

**Cost.** A change of the wire protocol. One poll for each batch of unconfirmed heads.

**Still open, without loss.** An app has one head certified at two timestamps, gives each copy to at most f validators, and two amendments follow before anti-entropy spreads either.
Nobody can confirm a copy, so a successor is never `ready`, where it used to be `ready` without the blob
(`known_issue_the_blob_of_a_head_with_split_old_certificates_is_repaired`).

**Tests.** `seat_turnover.rs` of the simulation, and `seeds_that_replace_every_seat_beside_idle_apps_pass`.
