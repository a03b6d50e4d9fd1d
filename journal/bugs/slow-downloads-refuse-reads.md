# Slow downloads gave every other blob read 429

**Found by** an independent test of the gateway.

**Symptom.** Twelve downloads of 32 MiB at 128 KiB/s refused reads of 512 KiB. Reads of a half-uploaded large blob hold memory in the same way.

**Cause.** All sizes shared one budget, in arrival order.

**Fix.** Blobs above 1 MiB may use three quarters of it.

**Open.** One client can still fill that share, and refuse others' large reads; with hundreds of connections it can fill the rest. A share for each source address was not
built: behind a proxy, and on loopback, all clients have one address.

**Cost.** A quarter fewer large reads run at once.

**Tests.** `stalled_large_downloads_leave_room_for_small_blobs`, `known_issue_slow_downloads_of_one_client_refuse_other_large_reads`.
