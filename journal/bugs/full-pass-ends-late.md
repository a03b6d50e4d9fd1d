# Wiped validators voted long after their earlier votes had expired

**Found by** the promise check at nominal load: 33 wiped validators voted after 75 to 99 s, where the vote window and the clock allowances are 40 s.

**Cause.** We found these by reading the code. That run has no trace which shows their shares, and a later one with a short history voted after 42 s without this fix.

1. The rule tested only the round of the latest answer. With 33 out it needs all 67 others, and a peer with a query in progress skips a round. Once answers took longer than the pause between rounds,
   the peers were in different rounds, and the pass ended only by chance, although an earlier round met the condition.
2. Every round downloaded and merged every peer's apps again, 36 MB with 100 validators and 300 apps. That made the answers slow.
3. An answer had 5 s. Behind 10 Mbit/s, all answers together take longer, and each repeated query waits behind the first one's answer. That also kept a restarted validator from voting.

**Fix.** The rule accepts any round that 2f + 1 peers span. A peer's first answer only dates its boot id, as in the background pass, and a peer is asked again only if its answer cannot count yet.
A page has 120 s. The delay before the pass and the condition of S10 are unchanged.

**Cost.** None measured.

**Tests.** `a_full_pass_counts_answers_to_different_rounds_after_a_common_instant`, `a_catch_up_ends_although_all_answers_share_a_narrow_link`, and the model check, which runs the same rule.
