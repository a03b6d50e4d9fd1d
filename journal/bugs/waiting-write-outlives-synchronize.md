# A waiting request was certified after `synchronize`

**Found by** an independent test of interchangeable gateways.

**Symptom.** An app's host stopped without closing its connections, while block 1 was uploading and block 2 waited for it. After the restart,
`synchronize` returned 1, and the app posted another block 1. The old block 2 was then certified on top of it, and the new block 2 got 409 `conflict`.

**Cause.** `synchronize` only took the writer's next turn. A request that was uploading, or waiting for a later sequence, stayed alive.

**Fix.** `synchronize` first ends the app's earlier block and state requests on its gateway with 503 `preempted`, and waits until they are dropped.

**On another gateway.** That gateway learns of the synchronization only when its own round is refused, and must then decide whether each request came before or after it.

| Rule | |
|---|---|
| Fail every request that finds another writer's mark | Every failover costs a 503 and its retry delay |
| Ask a quorum at each arrival whether the round still holds | Needs no clock, but adds n messages to every block |
| Validators report the age of their mark | Needs no clock, but a restart loses the age, and liars need a median |
| **Compare the arrival with the mark's round number, which is its writer's time** | Chosen. It costs no message |

`synchronize` returns only once a quorum has its mark, so every later takeover finds that mark or a higher one. A post is preempted just before it would add a state, so a repeated one still gets its certificate.
Clocks differ, so there are three cases:

- The post has seen two different marks of other writers. The second is later than the post, on any clock.
- It was over 1 s old when the takeover began. It is preempted, and a wrong guess costs a retry. Only a writer's first takeover spares it, if the mark is dated over twice the clock allowance before its arrival: a command that posts once cannot retry.
- Otherwise it is preempted if the mark is dated between its arrival and its discovery. A date in the future is ignored, or each failover from a fast clock would fail.

So with clocks inside the allowance, a request escapes only if its gateway takes the next round within 1 s of its arrival, and only through a difference of the clocks.

An independent test found two more escapes. Every writer spared such an old post, so a `synchronize` on a clock that lagged by 15 s did not end a slow upload.
And a `synchronize` beside a post of the same writer took that post's intent as its view, and left no new mark. It now always takes a round.
On real gateways with most requests under 1 s old, 56 of 839 states still took a free sequence with clocks 1 s apart, and none of 1,063 with equal clocks. None broke its `previous_state_root`.

**In transit, no rule helps.** In one run the old process sends a request, which the network delays until the new process has synchronized. In another the new process sends the same bytes at that time.
All gateways and validators see the same, and the second request must succeed. So only the request can carry the difference. `previous_state_root` does: a delayed block then follows only the state that it
was built on. It was preferred to the header hash, which a pipelining app does not know yet. It needs a sequence, since a retry without one would be refused for following its own first attempt.
A mismatch is final only once that predecessor is certified.

**What else was considered,** in a second attempt to remove the cause. None is built.

| Idea | Why it fails |
|---|---|
| `synchronize` waits until earlier requests have expired | A request has no timestamp, and a kernel or a proxy can hold it for any time |
| Date a request by its connection, since a stopped process completes no handshake | A proxy opens and reuses connections on its own. A correct app would also get 503 on each pooled connection after its own `synchronize` |
| Make the sender prove that it is alive, by a redirect or a 503 at the first request after a `synchronize` | The next delayed request passes, and a proxy may answer the challenge. It also fails the correct first post |
| `synchronize` returns a token that requests must carry, or `previous_state_root` becomes mandatory | It refuses every program written for a release. An optional token leaves the same requests unprotected |
| Refuse a state unless the gateway's round is still the highest, which needs no clock | That ends only the case of two clocks, and costs each failover a 503. An app gains no promise, because it cannot observe whether its request has reached a gateway or is in transit |

So the contract is that `next_sequence` is the length of the chain at one moment, and reserves nothing. With `previous_state_root` the chain stays valid, and the app's first certified block ends all delayed requests.

**Tests.** The two `known_issue_` tests in the README, `synchronize_drops_*` on real gateways, and `writes/preconditions.rs` with clocks that differ.
