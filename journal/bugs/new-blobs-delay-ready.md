# One app kept restarted validators from `ready`

An independent test of the core found it. An app certified one small blob a second without one validator, and submitted the certificate to all. Restarted validators
stayed `repairing` for as long as it did so.

**Cause.** `ready` needed an instant with an empty missing list, and each such blob stays in it for a grace period.

**Fix.** After the comparison, the validator takes a snapshot of the list and waits for those blobs, or for the proofs that replace them. It repeats that
until a snapshot is empty, at most three times. With a single one, seed 20541 was `ready` without a blob that was completed just after the comparison. A bound on the timestamp
was rejected: a comparison also finds future timestamps, and an app could move a lost blob past the bound by certifying it again.

**Cost.** The snapshot has fewer than 65,536 entries of 40 bytes. With a longer backlog it is taken once repair has shortened that.

**Test.** `blobs_that_are_certified_after_the_comparison_do_not_delay_ready`.
