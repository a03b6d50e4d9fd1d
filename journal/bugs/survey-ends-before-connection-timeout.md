# `network amend` never followed an amendment beside silent addresses

**Found by** an independent test of amendments. One address of an outdated network file worked, with a rotated key, and the others dropped packets. `network amend` failed every time, although `post` followed.

**Cause.** A client fetches amendments once more than f validators are unreachable. The command's query of the statuses ended after 3 s, before any connection attempt had timed out.

**Fix.** A validator that misses the timeout of that query counts as unreachable.

**Cost.** With more than f silent validators, `certda status` and the `network` commands wait up to 2 s longer, for those fetches.

**Test.** `one_address_with_a_rotated_key_suffices_beside_silent_ones`.
