# A rebuild of large blobs discarded most of its downloads

**Found by** an independent test of the system's limits.

**How it showed.** Among 25 validators with 48 blobs of 32 MiB, a wiped one behind 50 Mbit/s downloaded 582 MB in 90 s, and restored 116 of its 179 MB.

**Cause.** A batch counted as stalled after 1 s, although its fragment was arriving. Its blobs went to other repairers, and then to the validator itself, which needs `k` fragments.
Three more causes showed at 10 Mbit/s. The repairer's calls had fixed timeouts, also behind its own fragments on the same connection. Several repairers could offer one blob while its first copy was in transit.
And a validator with fewer than 256 missing blobs spent its link on decoding for others.

**Fix.** A repairer is late only while it is silent, or sends far less than the others do. A late batch keeps its blobs until the link has room. Timeouts grow with the bytes ahead of the call,
a validator whose link is full declines the offers that it did not request, and one that is rebuilding is no repairer. See [narrow-link-recovery.md](../narrow-link-recovery.md).
The same case now downloads 188 MB, and ends within 35 s.

**Cost.** A repairer keeps a delivery for a slow recipient for longer: 64 s more for each MiB. The bounds on that memory are unchanged.

**Tests.** The tests of rebuilds in `repair_tests/narrow_links.rs`, and `only_more_than_f_repairers_lower_the_measured_rate`.
