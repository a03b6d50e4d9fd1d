# How validators and operators certify an amendment

[epochs.md](epochs.md) has the rules A1 to A6, H7, V3 and V4. This file has the choices in their code: `governance/` in the validator and in the command line, and `grant_standing.rs` in the core.

| Question | Options | Chosen |
|---|---|---|
| Who may approve | A local socket or a token file, which each deployment would have to protect. Or the validator's own key, on the ordinary port | The key. It needs no new secret or listener, and whoever has it is that validator anyway |
| How approvals and locks spread | Every validator polls every peer all the time, as first specified. Or only one with an open approval polls, and a holder of a lock sends it in `Commit` | The second. An idle network sends nothing, and the validator whose approval completes the quorum finishes both rounds at once. The others retry after 1 s and 100 ms for each lower index, and then at up to 20 s |
| Where the state is stored | A file of its own, whose deletion would look like a validator that has never approved. Or a log record that the index folds | The record. The store already treats a lost or rolled-back log and index as a loss of locks |
| The lock in a full pass (A6) | A separate request to each peer; the whole lock in each page, which may be 640 KiB; or only its attempt in the page | The attempt, and a request only if it is higher than the own. The separate request was built first: its extra round trip made a validator at a distance of 1 s miss its deadline for `ready` in the simulation |
| The clock check after a loss, until [reservations](bugs/future-approval-forks-an-epoch.md) replaced it | Ask all peers, as an approval does. Or use the clock monitor's samples | The samples. With 13 validators, the extra statuses raised the traffic of a recovery's wait from at most 1.25 to 1.6 times the usual |
| Whether votes wait for the withdrawal of A6 | One recovery for both. Or the lock is restored in the full pass, and the withdrawal follows | The second: a skewed clock would otherwise keep a recovered validator from voting, and from answering the recoveries of others |
| A rotation whose key file the process cannot read | The validator would retire. Or the operator's command says that it expects a rotation | The second, and the validator then refuses the approval |
| A start with the key file from before a rotation | Retire, as first built: the directory then counted as a loss, so more than f such starts would have halted the network. Or refuse to start | The second, if the directory's own epoch has another key in that seat. An independent test found it |
| A draft file | With readable changes, or only the signed bytes | Only the bytes. A readable copy could differ from them, so `network approve` derives the text |

## A collapse with 100 validators

On one machine that other work had already saturated, a rotation and the replacement of one seat succeeded under load, and `localnet replace` of 33 seats did not: 518 of 1,500 writes failed.
The amendment was prepared and never certified. Each `Commit` verified the whole amendment, with a proof of possession for each new key, and every holder of the lock repeats that request to all.
By reading, the commits then missed their timeout, and the next holders added theirs.
A validator now verifies a prepare certificate only if it would change its state, which also keeps a liar from replaying an old one.
`localnet` sends eight approvals at a time, and changes at most half of the seats that H7 allows.

One later run, with 100 validators in the development profile on 16 cores at a load average of 90 to 160, had 10 apps post 64 KiB each second during a rotation and a replacement of 17 seats.
All 600 writes succeeded, and a client with the first network file read them. The latency was 174 ms at the median and 2.7 s at most, which says little on so busy a machine. 33 seats were not tried again.

## Grants after a change of the admin key

V4 says that a validator discards a grant that the amendment does not list. Deleting it fails in three ways, all found by reading: a catch-up answer omits an app
that has neither a grant nor a head, with its locks; the next vote stores the connection's old grant again; and a completion needs a grant.
So a discarded grant stays, and counts as the lowest revocation. V2 then completes the app's hidden certificates.

The order of V3 depends on the network, which the store's replay does not have. Each record therefore carries a *standing*: the admin epoch in which the grant was verified, and that of its signer.
The highest one wins in any order of records, so a grant that was verified just before the change cannot undo it. After the change the validator verifies each stored grant once more.

A reader must not take a discarded grant for a lie, or it would ignore the heads of all correct validators.

What remains: a validator that recovers from a lost disk takes an app with a discarded grant from any peer, since that app may have locks.
A liar with a leaked earlier admin key can [add revoked apps](bugs/leaked-admin-key-adds-revoked-apps.md) then.
