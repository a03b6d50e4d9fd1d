# Slow proposers delay the proof of a large invalid encoding for hours

**Found by** calculation, in [the design for large proofs](../large-proofs.md).

**Symptom.** 33 faulty validators delay an honest proof above 4 MiB by up to 19 hours, if its download takes over 60 s. Its blob is not repaired meanwhile.

**Cause.** A voter had memory for one download without a time limit, and each faulty proposer held it for 34 minutes in turn.

**Fix.** Each proposer's download goes to its own scratch file, and takes memory only once it is complete. The fragments are verified again when they are read back.

**Rejected.** A shorter timeout would fail honest proposers on slow links, and memory for each proposer would take 2.1 GiB. A fixed 640 MiB of files left a delay of 2 hours, by calculation.

**Cost.** Each large proof is written, read and hashed once more. Faulty proposers can hold 64 MiB of disk each, together at most half of the writable space, and 1 MiB each for the file's write buffer.

**Open.** Past that half, or below about 7 GiB for 34 largest proofs, downloads still take turns in memory. Using the rest would let proposers make the validator refuse votes.

**Tests.** In `the_delays_of_slow_proposers_do_not_add_up`, three downloads ended after 100, 200 and 300 s, and now all after 100 s.
`known_issue_without_disk_space_the_delays_of_slow_proposers_do_not_add_up` shows the rest.
