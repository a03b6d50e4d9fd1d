# Current heads (S17)

## Problem

At `8c8d821` a reader waited 2 s for the certificate of a locked header, and then returned the head below it. Two faults followed.

| Fault | Result |
|---|---|
| An app showed a state's certificate only to a user | `head` gave the previous state, and `audit replay` exited with 0 |
| All validators crashed between an honest write's votes and its submission | The same, although the write had been acknowledged |

## Rule

A certificate has `q` signers, and any `q` current answers include a correct one. That answer has a head at or above the
sequence, a binding lock on the header, or a saturated sequence. So a header that `q` current answers lack had no certificate
when the read began: it is *ruled out*. A read waits for a certificate at or above the highest header that is not, or for a
rival that ends its branch, and reports `Pending` at its timeout. Validators complete such a header within seconds (S15).
The code is `certda-client`: `reader/head.rs`.

Only each validator's *first* current answer counts for locks. The first `q` answers then rule out every header that
they do not hold, so the target can fall with later answers and never rises. No separate rule fixes it.

## Options that were rejected

| Option | Why not |
|---|---|
| Wait until no lock is left | An app with proposals always in flight would have no readable head |
| Wait for every lock in the first `q` answers | One vote for an abandoned header would fail the app's reads and audits for ever. The answers after the quorum rule it out |
| Ignore a lock that `f` or fewer answers hold | A certified header can be on one of `q` answers |
| Count holders by sequence, not by header | Three rivals on a third of the validators each would be pending for ever, though `q` answers lack each |
| Take the target from `AppView::pending` | That list follows links from the head, and keeps five headers a sequence. A saturated validator may have discarded a link, and an app's accomplices can fill the five |
| Return the older head with a flag | A program that ignores the flag gets a wrong answer by default. `get_app` returns the head and the locks without waiting |

## Cost

The target needs one signature check, on the highest lock that is not ruled out. A view checks at most five headers at each of 128
sequences, and stops at the first sequence with none. A validator's first forgery discards its other claims, which bounds failed checks by `f`.

A waiting read asks the holders again after as long as it has waited, between 20 and 500 ms. With the fixed 500 ms of before, one
silent validator would have added that much to each head of a busy app, because it keeps the poll open.

## Related changes

**The list of apps.** Pages are bounded in bytes, so they end at different apps. The merged page ends where `q` pages still reach. A liar
could end every page at once, so a merged page must hold a verified app or cover `f + 1` pages, and the poll waits for the second.
A page also says whether its validator has caught up: with `q` wiped validators, `audit replay --all` could list no app and pass.

**Expiry.** A later state that had been expired for a vote window used to show, by itself, that an earlier one had expired. A completion
dates an ancestor after its successor, so that now takes `q` answers without the state.

**Exit codes.** An equivocation that splits the votes leaves a state pending for ever, so a replay ranks findings (5) above pending states (3).

## What still waits

- With `c` validators silent or lying, a header on more than `f - c` correct validators is not ruled out. If it cannot be completed
  either, the app's head and audits are `Pending` until the validators return or the app certifies that sequence.
- `audit availability` waits for the states above each head. It does not look for a state below the head whose own certificate is
  still being completed; `audit replay` waits for that.

## The rule for a locked header

`get_head` never returns a state older than a write that was acknowledged before the call began, and `get_state` never
reports such a write as `NotFound`. Validators lock a header before they see its certificate, so a read also considers their locks:

| A header that is locked in the first q answers | The read |
|---|---|
| gets a certificate, or a later or rival header does | returns that state |
| is absent from the answers of q validators that have caught up | ignores it: it had no certificate |
| neither, within the timeout | is `Pending` |

Proposals that follow those answers do not prolong the wait, so an app that posts continuously has a readable head. If an app stops
or hides a certificate, validators complete the state about 4 to 6 s after their votes: use a timeout well above that. For the
same few seconds a state below the head may lack its own certificate, and `get_state` waits for it.

A header on too few validators to be completed stays `Pending` while its holders and the unreachable validators together exceed f.
