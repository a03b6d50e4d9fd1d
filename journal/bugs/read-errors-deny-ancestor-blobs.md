# During read errors, the blobs of acknowledged ancestors read as not found

**Found by** an independent test of storage faults, on four validator processes. All crashed after 16 pipelined blocks of a writer with one round trip, and then failed their segment reads.
After 70 s, 15 of the blobs read as not found, until the errors ended. Nothing was lost.

**Cause.** Such a block has no vote but that for its header, and the [check for lost fragments](read-errors-settle-votes.md) leaves out ancestors, which may have been adopted.
Only the highest ancestor is attempted, so only its blob became undecided when it was given up.

**Fix.** A validator denies no blob of an unresolved ancestor. Once the highest of a run is undecided, all below it are too, so a peer with a replaced disk does not deny them either.

**Cost.** The blob of an abandoned fork reads as unavailable until its sequence is certified or settled.
A liar's lock can name another app's blob, whose denial a validator that adopted it after a loss then withholds for as long (`an_adopted_ancestor_withholds_*`).
That stays: a blob id does not show its app, and a liar can withhold the same denial through its list of undecided blobs.

**Tests.** `no_ancestor_blob_is_denied_during_read_errors`, `ancestors_below_one_that_is_given_up_are_undecided`.
