# A call returned "nothing was sent", and its block was certified

**Found by** an independent test of the protocol.

**Symptom.** Two pipelined posts lost their answers. The second returned `Overloaded`, and the next `synchronize` certified it.

**Cause.** A new takeover takes the calls out of the writer's window, and they then wait like new ones. Four paths gave them `Overloaded`: a failed predecessor, a gap, a second admission,
and the restoration of a certified block. A call whose bytes a takeover had uploaded for an earlier writer's header could get it too.

**Fix.** Every answer passes through `Calls::answer_calls`, which turns `Overloaded` into `Timeout` for a call that was sent. The same happens to a call whose offered block was taken, and after the state is final.

The promise check then found that the blocks behind a preempted one reported a timeout after 10 ms. A sent call now shares that `Preempted` (`every_sent_post_of_a_displaced_writer_is_preempted`).

**Cost.** Such a request gets 503 from a gateway, instead of 429.

**Tests.** `a_call_that_was_sent_before_a_new_takeover_is_not_overloaded` and `a_call_whose_block_a_takeover_has_taken_is_not_overloaded`.
