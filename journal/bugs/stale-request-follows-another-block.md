# A request from before `synchronize` followed a block that it was not built on

**Found by** an independent test of interchangeable gateways. Release 0.3.0 listed it as a known issue, with the optional `previous_state_root` as its remedy.

**Symptom.** A stopped app's block 2 was delayed in a proxy. The restarted app synchronized and posted another block 1. The old block 2 was then certified on top of it.

**Cause.** [No server can tell](waiting-write-outlives-synchronize.md) a delayed request from a new one with the same bytes, and by default a request named no predecessor.

**Fix.** An app has at most 64 sequences in flight, so after a gateway's `synchronize` only the 63 sequences above `next_sequence` can get a stale request with another predecessor.
Every gateway refuses a new state there without `previous_state_root`. Repeating a certified block still succeeds. The TypeScript client supplies the root of its caller's own previous post.

The range is in the nonce of the writer's round, so it is stored with the mark and no format changes. A takeover that finds another range than its round names takes one more round before its mark.
A displaced writer learns the range from the refusal of its old round. The range thus survives failovers, delegations and restarts, and no clock affects it.

| Alternative | Why not |
|---|---|
| The parameter is always mandatory | It breaks apps that never synchronize, and have no such risk |
| Every `synchronize` starts a range | The runbooks have operators run `certda synchronize`, which would stop a running app |
| A new field in the mark | It saves a round trip, and needs a migration of the log and the index |
| Each gateway remembers its own `synchronize` | The stale request may reach another gateway, or a restarted one |

**What remains.** A delayed request can take `next_sequence`, after the predecessor that it was built on. That is an ordinary unknown outcome, and the app gets `conflict`.

**Cost.** A program that calls the gateway's `synchronize` and omits the parameter gets 428. A gateway's `synchronize`, and a new writer's takeover within the range, take one more round trip.

**Tests.** `a_request_in_transit_follows_no_block_of_a_synchronized_app` on real gateways, `requests_need_a_root_*` and the three after it in `writes/preconditions.rs`, and "continues a chain through another gateway" in the TypeScript client.

**Review.** An independent review agreed with what remains, given that a request names no run of its app. A token from `synchronize` in each request would remove that premise, and is a change of the interface.
Its test sent about 7,400 delayed requests to three gateways under kills, pauses and stalled links, and none followed another block. It found [one regression](displaced-gateway-refuses-a-repeat.md).
