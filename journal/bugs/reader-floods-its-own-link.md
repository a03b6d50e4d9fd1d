# A reader on a narrow link reported stored blocks as unavailable

**Found by** an independent test of the limits. At 10 Mbit/s, a replay of 200 blocks of 512 KiB exited with 3 after 60 s. So did a read of 64 MiB at 40 Mbit/s.

**Cause.** A replay requested its whole buffer at once, and every request was repeated on other validators after at most 2 s. The reader took its own queue for slow validators, and tripled it.

**Fix.** A validator is judged against the others of the same fetch, and the read-ahead is what the link delivered in the last second. A read goes on past its timeout while its fragments are arriving.
[The design](../narrow-links.md) has the rules and the measurements.

**Cost.** A replay needs one more round trip for each app, and several to reach its full read-ahead. A single read that its link cannot finish within the timeout still fails, with an error that says so.

**Test.** `a_replay_succeeds_on_a_link_on_which_each_block_is_readable`, and those in `narrow_links.rs` of the client. The independent test's replay now takes 90 s, and downloads 1.06 times the history.
