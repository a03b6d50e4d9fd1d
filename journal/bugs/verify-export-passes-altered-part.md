# `verify-export` passed parts from which `tar` extracted a forged block

**Found by** an independent test of the audit tools.

**Symptom.** The check read a true `.open` file beside an altered `.tar`. Or a size started with `+`, which GNU tar reads in base 64, and so reached an entry after the end marker.

**Cause.** The check accepted whatever the `tar` crate parses, and did not read every file that `part-*.tar` matches.

**Fix.** It builds each header again from its name, size and time, with the writer's function, and compares the bytes. Padding must be zero, and the file must end at its marker.
A file that matches the pattern is verified, or refused for its name or for a manifest that lists no parts. A part that is archived during the check gives exit code 3, not 5.

**Cost.** A part that another program has packed again fails. Its extracted files still verify.

**Test.** `verification_refuses_every_part_that_a_replay_would_not_write`.
