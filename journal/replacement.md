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
lost, and a second lost directory needs no further rule.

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
- An undetected rollback counts among the f until the sequences that it forgot are certified, not only until its full pass ends.
  With `f` holders, `f` liars and one forgotten vote, X has a certificate; without the liars' votes it must be replaceable; no message tells the two apart.
