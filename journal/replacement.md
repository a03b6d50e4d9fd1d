# Replacing a header that cannot be finished (S16)

## Problem

An app's host dies while its header X has reached 1 to `k - 1` validators. X's blob cannot be retrieved, so the restored app can
neither finish X nor sign another header without equivocating. At `8c8d821` each restart also copied X's lock to one more validator.

## Decision

The app asks for denials of the *sequence*. A validator with no binding lock there syncs the timestamp as a fence, and signs. `q`
denials aggregate like a certificate. The app attaches them to the new header Y, and signs Y in a domain of its own.

| Lock | From | Denies | Votes for Y with denials | Chains |
|---|---|---|---|---|
| `Own` | A vote | no | no | yes |
| `Loss` | Catch-up after a loss; any lock of format version 1 | no | no | no |
| `Restart` | Catch-up with no sign of loss | yes | yes | no |

## Where this departs from the first design, and why

**Denials name a sequence, not a header.** The validators that can vote for Y are those with no vote at that sequence, so nothing is
lost, and a second lost directory needs no further rule in the validator.

**No lock is released.** The first design let denials release any adopted lock. Replayed denials then fork: X is denied, signed again and
certified in hiding; a signer is wiped, adopts X, and is shown the old denials. Binding the denials to X's timestamp fails too,
because a completer can give different voters different signatures of X. Here denials only override `Restart` locks, and a validator with such a lock has
either an intact disk or an undetected rollback, which counts among the f. So P3 does not depend on denials at all. The worst case for
progress is unchanged, since a validator with a `Loss` lock could not have denied either.

**The request is not signed.** The connection has proved the app's key, and nobody forwards a denial request.

**A replacement is never half of an equivocation proof.** Its signature has another domain, so a liar cannot frame an honest app with
X and Y. The descendants of X and Y have ordinary signatures and different predecessors, so only headers with one predecessor are a finding.

## Price

- With `c` validators silent or lying, a header on more than `f - c` validators waits. Validators that lost their disks since count among its holders.
- An undetected rollback counts among the f until the sequences that it forgot are certified (see below), not only until its full pass ends.
  With `f` holders, `f` liars and one forgotten vote, X has a certificate; without the liars' votes it must be replaceable; no message tells the two apart.

## What the independent check found

**A second loss at one sequence blocks the chain, unless the replacement's blob is certified first.** With n = 4: X reaches validator 0,
and the log is lost. Validators 1 to 3 deny, Y reaches validator 1, and the log is lost again. Neither blob is retrievable, and only two
validators can deny or vote for a third header. Each header is on at most `k - 1` validators, but together they are on more than `f`.
So a writer must post a replacement in two calls. Y is then retrievable whoever holds its lock, and the next writer signs it again *with its denials*:
without them it is half of an equivocation proof, and `Restart` locks on X refuse it.

**With n other than 3f + 1, some headers can be neither retrieved nor replaced.** `k - 1` then exceeds `f`. With n = 5, X on two
validators has no `k = 3` fragments, and leaves no `q = 4` voters for Y. Only releasing `Own` locks would help, and a lock does not record
the timestamps of its votes, which a safe release needs.

**A writer that posts X's block again must expect X's descendants.** Its replacement is then X itself, so a different next header
is a sibling of X's lost successor, with an ordinary signature: an equivocation finding. It must get denials for each sequence at which it sees a lock.

**A rollback counts for longer than stated above.** It counts until the validator *itself* has a head at or above every sequence that it forgot,
and for one full pass delay after that: a conflicting vote that it cast meanwhile could join one of the next validator that is rolled back.

**`Restart` locks do not withstand a liar.** Two signed headers with unknown predecessors fill a sequence, and are no rivals of the
header that the validator then votes for. That stays within the budget, since the rollback counts among the f.

The model check (`replacement/`) shows the first two. The other three are by argument; `chains/` passes with a rollback counted in that way.
