# A repeated write was certified on damaged fragments

**Found by** reading the fix for [repeated posts](repeat-misses-undetected-damage.md), and by an independent test of storage faults on four validator processes. A blob's fragments were overwritten on three of them.
A new post of the same bytes got a certificate, and every read then failed.

**Cause.** A vote for one of the last 8,192 to 16,384 fragments came from a cache, which has no age limit. The validator read nothing, and discarded the fragment in the proposal.
A repeated post takes that path too if its reads are refused, as during a flood.

**Fix.** For an app's proposal, the validator first reads the cached fragment. Damage clears the cache, so the proposal's fragment is stored, or requested.
The exception is the usual second step of a write: a state without a fragment, within one vote window of its blob's upload.

**Not chosen.** An age limit alone, which misses a prompt repeat. Storing each upload again, which doubles the storage of every retry.

**Regression.** The read first ran on the readers' threads. An independent test found that 12 replays on disks with reads of 10 ms then delayed empty blocks by up to 15 s.
It now runs on the commit threads. `a_repeated_upload_does_not_wait_for_the_read_threads` fails without that. A fragment above 1 MiB still waits for memory that readers share.

**Cost.** One disk read for each retry or repeat of a stored blob. Without a fragment of that size in the proposal, the app's quota pays for it.
In an independent test, 299 apps each repeated an empty block a second. On a disk of 125 operations a second 85% of all writes failed, and none before this fix; at 500 none failed.

**Small fragments.** A repeated fragment of up to 1 KiB, such as that of an empty block, is therefore appended again instead of read. It shares the commit's write, and is about as long as
the certificate that each repeat stores anyway. The app's quota pays for it. `a_repeated_empty_block_needs_no_read_of_a_segment` fails without that.
For 1,000 empty blocks of 100 apps, with 100 of them read back, one of four validators made 1,408 reads of its segments before, and 105 after.

**Tests.** `a_repeated_upload_replaces_recent_fragments_with_undetected_damage`, `a_proposal_without_a_fragment_gets_no_vote_on_a_damaged_recent_one`.
