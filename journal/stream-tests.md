# An independent test of streams, the TypeScript client and amendments in the contracts

Scripts ran real validators and gateways, recorded each acknowledged write, and compared every follower with that record: raw event streams,
the packed TypeScript client and `audit replay --follow`. The machine was overloaded, so no latency counts. Both bugs were predicted by reading, and then reproduced on processes.

## Bugs

**A start by time skipped states.** The search bisected on timestamps, but an app can date a state up to the vote window before its predecessor.
After a failover to a gateway whose clock was 20 s slow, `since` and `--since` returned 2 and 4 of the 7 states that followed the start, and the replay exited with 0.

| Option | Result |
|---|---|
| Start 40 s early | Every caller must filter, and `--since` no longer means what it says |
| **Bisect to 40 s early, then read each state** | Exact. A new stream of all apps reads up to 40 s more of each active app's certificates. That cost was not measured |

The first version of the fix followed an app by sequence even if the search had found nothing. A resumed stream could then have started above the states that the first had delivered.

**A follower missed an app's last state for good.** A subscription to more than 32 apps changes to all apps, and the new listing omits heads older than 40 s.
If that change followed an outage of the gateway, a state from the outage arrived only with the app's next one. The named apps are now looked up again after the change.

The test of the checkpoint's bound on locks passed without that bound, because its validator had no peers and so resolved no vote. A second test has four validators, and a mutation.

## What held

| Scenario | Acknowledged states | Result |
|---|--:|---|
| 300 apps on 7 validators, by the manual | 1,500 | The planted transaction was found, and proven to the settlement contract |
| SIGKILL of each gateway, and twice of all validators; a wiped and a paused validator | 2,616 | No gap, disorder or wrong state. In this row and the next two, followers also changed gateways every 3 s, and new apps appeared during a disconnection |
| Two `rotate-key` and two `replace` | 1,647 | The same |
| Two of 7 validators with eight Byzantine behaviors in turn | 2,832 | The same |
| A disconnection of five times the retention | 468 | `expired` events covered each gap |
| After the fix: 20 apps that alternate between a correct and a slow clock, and 40 followers with different `since` | 3,468 | No gap. 3 of 820 starts were one state early, since that state had two certificates with different dates |
| Nine dishonest apps, and then SIGKILL of all validators | | Every stream reached each certified head. Ranges marked the invalid encodings |
| Followers' gateways with clocks an hour off; 26 unusual queries | | Nothing wrong, and no panic |

- The contract and the client refused two flipped bits of each byte of a certificate and of an amendment. In a range proof, five flips of the offset or the length passed, and each proved other genuine bytes of the same chunk.
- Both refused 884 forged signatures: x + p, negated, infinite, small x, and another certificate's. In one batch with them, the client accepted all 1,500 genuine ones.
- A proxy that flipped a bit of each response never made a replay yield a wrong block or end early.
- The contract refused a skipped and a repeated amendment, and each epoch's certificates from the end of its own grace period.
- A review of the six field functions of `certda-wasm` found every caller within their bounds. Decoding passes an unreduced first operand to `add`, which is correct because the second is zero.

## Limits that remain

- A state can have two certificates. If `since` lies between their dates, the start depends on which one a validator serves. [Both starts are right](bugs/new-stream-omits-slow-app.md#a-state-with-two-certificates).
- A [short connection](bugs/split-votes-stop-checkpoint.md) got no checkpoint, and a resumed stream [omitted a state](bugs/resumed-stream-omits-expired-state.md) that was hidden until its expiry. Both have been fixed since.
