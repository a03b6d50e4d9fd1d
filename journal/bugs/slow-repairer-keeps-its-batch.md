# A slow repairer kept its batch beside an idle link

**Found by** an independent test of [the recovery behind a narrow link](../narrow-link-recovery.md), which caused it. No release has it.

**How it showed.** One of four validators had an uplink of 1 Mbit/s. A blob of 4 MiB with that repairer was not repaired within 12 s, and had taken 3 s before. By reading, a liar that moved 16 KiB/s kept a batch for up to 2.6 hours.

**Cause.** The link's rate was the highest total seen, so a lone sender defined it and was never late. Any traffic of `f + 1` peers could also lower that rate, although only a repairer sends as fast as it can.

**Fix.** Once a transfer has lasted 2 s, and until more than `f` repairers have had a long one, the requester downloads zeros from all peers (`GetProbeData`), and raises the link's rate to the result. Liars can only make their own parts late, and can only raise the
result to what the link really carries. A probe has at least 128 KiB, and otherwise takes a sixteenth of the time since the previous one, up to 0.5 s. The intervals double. Only more than `f` repairers with open batches lower the rate.

We built none of the alternatives. A second request for the blob cannot be cancelled, so it doubles the download of a rebuild with one large blob. An assumed rate of 10 Mbit/s exposes no liar above 2 Mbit/s on any link.
Round-trip times do not show a full link that has fair queueing.

**What failed.** On real sockets at 10 Mbit/s, with 25 validators and 16 blobs of 32 MiB, eight runs without probes downloaded 1.05 to 1.19 times what they lost. Our first three versions probed whenever at most `f` repairers sent
in the latest samples, and 5 of their 14 runs had 1.39 to 2.08, with second requests near the end. We suspect that a probe's packet losses prolong the repairers' retransmission timeouts. Fewer and smaller probes did not help.
With the present condition, five runs had 1.06. A rebuild with at most `f` repairers in all still probes to its end, at doubling intervals. That is common with 100 validators, which we have not measured.
With 25 validators and 8 blobs, on five cores that four such networks shared, runs had 1.23 to 1.72 with probes, and 1.58 to 1.72 without. All their second requests came in the first 5 s, probably because the repairers were still decoding.

**Cost.** One new request. The slow repairer's blob takes up to 7.7 s on real sockets, and under 12 s in virtual time with 4 slow validators of 13. That is more than the former 3 s, because of the wait of 3 s after a full link.
Behind 10 Mbit/s in virtual time, the first version downloaded at most 1.05 times what was lost, and got at least 0.85 of the link.

**A second fix.** Another independent test added a round trip of 200 ms, and the slow repairer kept its blob for 30 s. A probe's time includes the round trip, so 128 KiB showed 640 kB/s at most.
Subtracting the round trip would not cover TCP's slow start. Instead, the probe is judged as a rival of the repairers. If it adds to their rate, or exceeds it, the link was not full, and the probe is repeated at twice the size.
That ends when it displaces them, gains less than a quarter, or has four times their rate. In virtual time the repair takes 9 s, and 9.5 s behind a repairer with 400 kB/s.
On real sockets it took 9.6 s, and the rebuild of 16 blobs behind 10 Mbit/s downloaded 1.07 times what it lost, in one run each.

A liar also kept its batch with a fifth of the link. That tolerance is needed for samples, which overstate the rate after a lost packet. A probe cannot overstate it, so the senders together must now reach half of a probe's rate.

We considered removing the probe and assuming 10 Mbit/s. A repairer with 6 Mbit/s would then keep a fragment of 32 MiB for 45 s on any link.

**Tests.** `a_slow_repairer_is_replaced_although_the_peers_are_distant`, `a_probe_grows_until_it_outpaces_a_distant_repairer`, `a_liar_that_uses_a_quarter_of_a_narrow_link_loses_its_batch`,
`a_repairer_with_a_slow_uplink_is_replaced_while_the_own_link_is_idle`, `f_slow_repairers_cannot_make_the_own_link_appear_full`, `a_rebuild_of_one_blob_fills_a_narrow_link_without_duplicates` and `only_more_than_f_repairers_lower_the_measured_rate`.
