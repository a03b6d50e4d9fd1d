# A waiting request was certified after `synchronize`

**Found by** an independent test of interchangeable gateways.

**Symptom.** An app's host stopped without closing its connections, while block 1 was uploading and block 2 waited for it. After the restart,
`synchronize` returned 1, and the app posted another block 1. The old block 2 was then certified on top of it, and the new block 2 got 409 `conflict`.

**Cause.** `synchronize` only took the writer's next turn. A request that was uploading, or waiting for a later sequence, stayed alive.

**Fix.** `synchronize` first ends the app's earlier block and state requests on its gateway with 503 `preempted`, and waits until they are dropped.

**On another gateway.** The rules that compare clocks were [later replaced](correct-post-is-preempted.md) by the validators' ages of their marks. That gateway learns of the synchronization only when its own round is refused, and must then decide whether each request came before or after it.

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

**The prompt post, fixed later.** A post that was under 1 s old at its writer's takeover still depended on the two clocks.

| Rule | |
|---|---|
| Preempt every post that finds another writer's mark | Every failover costs a 503 |
| Flag the rounds of `synchronize`, and preempt the posts that find a flagged mark near their arrival | A post within 10 s of another gateway's `synchronize` gets a 503, a command that posts once fails, and a third writer's round hides the flag |
| Count a post's age until a quorum has joined its round | Every takeover during an outage or on a slow link gets a 503 |
| **`synchronize` waits 1 s before its round** | Chosen. Every earlier post is then too old to be spared. No write waits or fails, and `synchronize` takes 1 s longer |

One case remained: a writer signs its round promptly, is cut off, and delivers the round after a `synchronize` whose lagging clock gave it a lower number. So the round of a `synchronize` is numbered
twice the clock allowance ahead. The delayed round is then refused, and the next one is late. For those 10 s a new writer needs one more round trip, and gets `Preempted` if that takes over 1 s.
The first 8 bytes of the nonce, which were zero, now hold the number's lead over the clock. Otherwise a post 10 s after a `synchronize` would take that mark for a concurrent one.

**A delayed round with a lead,** found by an independent test. A round that is numbered ahead can itself outrank a later `synchronize`: its writer is synchronizing too, or has just been refused
for a third writer's `synchronize`. Random histories of two or three writers in virtual time, with clocks within 4.5 s of the true time and links that fail for up to 3 s, each gave three such states in their first 500 seeds.
For such a round, a post's age now counts until the mark is found. The exception is a mark of the round that preempted the writer, which is known to be earlier; without it, a post after a `synchronize` would fail
whenever a takeover takes 1 s. After the fix, 4,200 histories had no such state.

`certda bench` synchronized two apps at a time, and now overlaps these waits.

**A test that failed once.** `synchronize_drops_the_writes_that_wait_on_another_gateway` failed on a busy machine, and its output was not kept. The first guess was a race with the old gateway's round for the gap, and 24 runs with shifted
delays refuted it. A cause that reproduces on virtual time: the old gateway's last post is refused three round trips after its own round, which counts as contention. It backs off for 8 to 16 times the quorum's latency,
and from about 60 to 120 ms that makes its own post over 1 s old, so it gets a 503. The wait in `synchronize` ends that.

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
| Refuse a state unless the gateway's round is still the highest, which needs no clock | It costs each failover a 503, and a delayed request passes on the gateway that has synchronized |

So the contract is that `next_sequence` is the length of the chain at one moment, and reserves nothing. With `previous_state_root` the chain stays valid, and the app's first certified block ends all delayed requests.

**Tests.** `known_issue_a_request_in_transit_outlives_synchronize`, `synchronize_drops_*` on real gateways, and `writes/preconditions.rs` with clocks that differ.
