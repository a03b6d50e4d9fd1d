# Two restart failures of the simulation

A run of 100,000 seeds at `4802086` failed seeds 57563 and 20541. Both are now in `seeds_that_once_failed_pass`.

## 57563: a lock without its grant (product defect)

Validator 0 stayed `catching_up` with "1 of 2 answered". A torn write at validator 2 had kept an app's lock
and lost the grant before it: replay keeps the frames after a loss, since they may be synced locks. Validator 2
then reported that app in every catch-up answer. A peer rejects a whole answer with an unknown app that has
no grant, because that rule bounds the length of a liar's answer. The app never connected again, so no peer could count
validator 2. Validator 1 had lost its locks and answered nobody, so three of four validators never voted. No data was lost.

| Option | Outcome |
|---|---|
| The receiver skips such an app | A liar could send pages without end |
| Replay drops a lock that has no grant | A damaged grant would take a real vote's lock with it |
| The sender omits an app that has neither a grant nor a head | Chosen. The lock still binds its holder, and is reported once the grant is stored |

Omitting it hides no vote. A vote leaves only after the sync of its app's grant. Later damage to a grant is a sign of lost
locks (S10), and the full pass gets the grant from another signer if the lock can be in a certificate.

## 20541: a vote that a wipe erased (checker defect)

With n = 5 and q = 4:

| Time | Event |
|---|---|
| 0.1 s | Validators 3 and 4 vote for a blob. The other three are catching up, and store their fragments without a vote |
| 1.4 s | Validator 3 loses its disk |
| 9.2 s | Validator 3 is `ready`. The blob has two votes, so there is no certificate to find |
| 13.7 s | Validator 4 completes the blob with the receipts of 0, 1, 2 and 4, who all vote |
| 15.2 s | Validator 3 restarts, 0.3 s after it received the certificate and before it has repaired its fragment |

The ledger added the erased vote to the late ones, and `P1_lost_in_restart` required a fragment that validator 3 had not had
since 1.4 s. The restart lost nothing, and four validators held the blob. This is the case for which S4 requires receipts.

That check now skips a vote only if all of these hold: the vote is for a blob; a detected disk loss followed it, and no
repetition; the validator had recovered before the blob became certifiable; the vote that made it certifiable had receipts;
and the validator did not sign them. The erased vote still counts toward a certifiable blob, so the checks of reads and
holders cover it, and `P1_ready_too_early` is unchanged.
