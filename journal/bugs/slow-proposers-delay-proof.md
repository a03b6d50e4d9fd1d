# Slow proposers delay the proof of a large invalid encoding for hours

**Found by** calculation, in [the design for large proofs](../large-proofs.md).

**Symptom.** 33 faulty validators delay an honest proof above 4 MiB by up to 19 hours, if its download takes over 60 s. Its blob is not repaired meanwhile.

**Cause.** A voter has memory for one download without a time limit, and each faulty proposer holds it for 34 minutes in turn.

**Open.** A shorter timeout would fail honest proposers on slow links, and memory for each proposer would take 2.1 GiB. Downloads to 640 MiB of temporary files were built
and left out: by calculation they leave a delay of 2 hours. Disk space for each proposer would end it.

**Test.** `known_issue_the_delays_of_slow_proposers_do_not_add_up`, which is expected to fail. Its honest download ends after 18.7 hours of virtual time.
