# The TypeScript client relied on its gateway for certificates of old epochs

**Found by** a review of the documents, which admitted it.

**Symptom.** A dishonest gateway that had a quorum of an old epoch's keys could serve a forged chain, with a forged head. By default the client accepted it.

**Cause.** Validators confirmed an old certificate only in unsigned answers, which this client cannot reach.
For an app that has been idle for two epochs, every signature that a gateway could show was by old keys, so no change of the client alone could tell its chain from a forged one.

| Option | Result |
|---|---|
| Yield an old block only once hashes link it to the head | The forger shows an old head. Every honest replay reads the old certificates twice |
| Also refuse an old head by default | This is safe. But two key rotations make every app unreadable until it writes, and a sequencer that replays before it writes never does |
| Validators sign the times of every state of a range | It would also prove the timestamps. But f + 1 validators would read each certificate again, and send 42 bytes for it through the gateway |
| **Validators sign, in the current epoch, that they store one header** | Chosen. Hashes prove its ancestors |

**Fix.** `ConfirmState` returns such a signature for exactly the certificates that `GetStates` reports. A gateway collects f + 1 of them, so one is by a correct validator.
The client returns an old state only with that confirmation, or if hashes in the same batch link it to a confirmed or recent state. So it never yields a forged block, not even before a replay fails.
It refuses an old certificate of a blob, since every post collects new votes.
The first version answered 404 for a true state that was still pending at two quick amendments. After a denial the gateway therefore looks the state up, which waits for it or reports its expiry.

The request passes the validator's scheduler for anonymous reads and the gateway's shares of lookups, like the read of one state. It costs that read and one Ed25519 signature, so only the client caches the result.

**Cost.** A read of an old state takes one more request, and a replay one for each batch of up to 400 ms or 32 MiB. Recent states cost nothing. A client needs a gateway of this release to read old states.

These are replays of old blocks from 7 validators on one busy machine, with a debug build, in four alternating runs. A proxy delayed each request to the gateway.

| Blocks | Delay | Before | With confirmations | Requests for them |
|---|---|---|---|---|
| 2,400 of 1 KiB | 0 | 0.66 to 0.87 s | 0.96 to 1.15 s | 2 |
| 2,400 of 1 KiB | 150 ms | 1.01 to 1.36 s | 1.34 to 1.65 s | 2 |
| 1,200 of 128 KiB | 0 | 1.79 to 2.04 s | 1.64 to 1.81 s | 6 |
| 1,200 of 128 KiB | 150 ms | 2.92 to 3.61 s | 3.70 to 4.31 s | 6 |

With the ordinary batches of 100 ms or 8 MiB, 400 blocks of 128 KiB took 2.4 to 3.4 s instead of 1.1 to 2.5 s at that delay, so batches of old blocks are four times as large.

**What remains.** A forger can sign a true header again with another timestamp, so the times in an old certificate are still the gateway's word, like its claim that a block has expired (`known_issue_a_forged_timestamp_of_an_old_state_is_refused`).
A client whose network file is outdated does not know that an epoch is old. An old head that at most f correct validators store is readable only while liars sign for it too.

**Tests.** "a forged head of an old epoch is refused", "a replay yields no forged old block below a true head" and "an idle app stays readable, and its confirmation is requested once" in `clients/typescript/test/following.test.ts`,
`validators_confirm_only_the_stored_header_of_an_old_state` and `a_false_signature_and_a_false_denial_do_not_change_a_confirmation`.
