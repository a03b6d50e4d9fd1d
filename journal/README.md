# Journal

One file for each design decision: the problem, the options with their numbers, the choice, and what failed. An entry describes the code
at its own time. [docs/](../docs) describes the present.

[bugs/](bugs) has one file for each bug: who found it, how it showed, its cause, the fix or the failed attempts, and its test.

Earlier entries use "promise" for a storage obligation or for joining a round, "round" for any repeated exchange, and "liar" for a Byzantine
validator. The [glossary](../docs/glossary.md) has the present terms. T1, T2 and so on name the [performance targets](performance-release-0.1.md#separate-machines).

## Design and protocol

| File | Subject |
|---|---|
| [design-changes.md](design-changes.md) | Where the product differs from the starting design |
| [baseline.md](baseline.md) | The baseline |
| [chained-votes.md](chained-votes.md) | Chained votes (S14) |
| [completion.md](completion.md) | Completing what an app left unfinished (S11, S15) |
| [replacement.md](replacement.md) | Replacing a header that cannot be finished (S16) |
| [blob-before-header.md](blob-before-header.md) | Signing a header only once a quorum stores its blob |
| [intents.md](intents.md) | Agreeing on a header before signing it (S18) |
| [writer.md](writer.md) | A writer without a disk |
| [cheap-intents.md](cheap-intents.md) | One signature check for a block, and the completion and recovery of intents |
| [replacement-review.md](replacement-review.md) | Two forks of the rejected rule that lets a holder vote for a replacement |
| [remaining-waits.md](remaining-waits.md) | Which waits of the fault model can be avoided |
| [cost-of-bug-fixes.md](cost-of-bug-fixes.md) | What the fixes after 0.3.0 cost at nominal load |
| [agreed-time.md](agreed-time.md) | The time by which validators judge expiry |
| [current-heads.md](current-heads.md) | Current heads (S17) |
| [signatures.md](signatures.md) | Signatures: scheme, batching and aggregation |
| [bls-lanes.md](bls-lanes.md) | BLS and Ed25519 arithmetic in vector lanes |
| [lanes-review.md](lanes-review.md) | Independent reviews of the arithmetic in the lanes |
| [codec.md](codec.md) | The erasure codec |
| [range-proofs.md](range-proofs.md) | Proving a byte range of a block |
| [evm-verifier.md](evm-verifier.md) | Verifying and settling on an EVM chain |
| [encoding-reports.md](encoding-reports.md) | Certifying an invalid encoding on request |
| [settlement-review.md](settlement-review.md) | An independent review of range proofs and settlement |
| [speed-review.md](speed-review.md) | An independent review of the AVX2 lanes, key tables, cheaper passes and relays |
| [large-proofs.md](large-proofs.md) | Certifying a large proof of an invalid encoding |
| [forced-recovery.md](forced-recovery.md) | Recovery after more than f lost disks |
| [following-epochs.md](following-epochs.md) | How a client learns of an amendment, and where it stores it |
| [governance.md](governance.md) | How validators and operators certify an amendment, and what a new admin key does to grants |
| [changing-epochs.md](changing-epochs.md) | How a running validator changes its epoch, and where that differs from the rules |
| [changing-retention.md](changing-retention.md) | What validators keep, and readers report, when an amendment changes the retention |
| [epoch-review.md](epoch-review.md) | An independent review of old certificates, the retention, discarded grants and the probes |
| [old-certificate-times.md](old-certificate-times.md) | Confirming the timestamp and the retention of an old certificate (H8) |
| [epochs.md](epochs.md) | Changing the committee, and ending a key: the rules and their models |
| [writer-keys.md](writer-keys.md) | Delegating to a replaceable key, with no change of the stored formats |

## Writes

| File | Subject |
|---|---|
| [where-the-time-goes.md](where-the-time-goes.md) | The phases of a write on 100 machines, and the loads that break it |
| [release-measurements.md](release-measurements.md) | Every run behind the performance page, on separate machines and on one |
| [write-path.md](write-path.md) | The write path on one machine |
| [request-path.md](request-path.md) | A validator's CPU for a block: batches that adapt to the load, the allocator, shards, and the remaining profile |
| [last-tuning.md](last-tuning.md) | Key tables that were all built in one second, shared lookups, the backoff after an overload, LTO, and the remaining profile |
| [performance-earlier-commits.md](performance-earlier-commits.md) | Figures of commits before releases 0.2.0 and 0.3.0 |
| [performance-release-0.2.md](performance-release-0.2.md) | Figures of release 0.2.0 on one machine |
| [performance-release-0.1.md](performance-release-0.1.md) | Performance figures of release 0.1 and earlier commits, with their [plots and data](release-0.1-plots) |
| [certificate-submission.md](certificate-submission.md) | From the quorum to the submitted certificate |
| [writer-cost.md](writer-cost.md) | The writer's CPU for a block, and the start of a command |
| [backlog.md](backlog.md) | Draining a backlog beside slow validators |
| [tail-latency.md](tail-latency.md) | The tail with a third of the validators out |
| [writer-window.md](writer-window.md) | The writer's window, and one congestion window for each client |
| [write-ahead-log.md](write-ahead-log.md) | The app's write-ahead log |

## Reads and audits

| File | Subject |
|---|---|
| [narrow-links.md](narrow-links.md) | Reads, replays and ranges that follow the rate of the link |
| [reads.md](reads.md) | Reads: whom to ask, when to hedge, and what a replay costs |
| [reads-during-repair.md](reads-during-repair.md) | Reads that repair starved |
| [expiry-clock.md](expiry-clock.md) | Whose clock judges expiry |
| [audit-export.md](audit-export.md) | The audit export, and replays that miss blocks |
| [availability-audit.md](availability-audit.md) | The availability audit |

## Storage and repair

| File | Subject |
|---|---|
| [storage.md](storage.md) | The store's index and recovery |
| [disk-write-method.md](disk-write-method.md) | How segments are written |
| [store-migration.md](store-migration.md) | Migrating the store to format version 2 |
| [upgrade-fixtures.md](upgrade-fixtures.md) | Upgrading pending blocks to the writer without a log |
| [usage-counters.md](usage-counters.md) | Counting each app's blobs and bytes |
| [restore-detection.md](restore-detection.md) | Telling a restore from a change of metadata |
| [several-disks.md](several-disks.md) | Segments in several directories |
| [disk-review.md](disk-review.md) | An independent test of several disks, the rebuild, and lazy key proofs |
| [many-apps.md](many-apps.md) | The memory and the gateway's work for 30,000 apps |
| [relocation.md](relocation.md) | Disk space after a refill |
| [rebuild.md](rebuild.md) | Rebuilding a lost disk: the roofline, and a share instead of pauses |
| [narrow-link-recovery.md](narrow-link-recovery.md) | A rebuild, a catch-up and a completion behind 10 Mbit/s |
| [repair.md](repair.md) | Repair: what is compared, and who decodes |
| [background-work.md](background-work.md) | Background work beside nominal load |
| [store-maintenance.md](store-maintenance.md) | The store's maintenance for each block, memory for each app, and bytes stored |

## Transport and overload

| File | Subject |
|---|---|
| [request-header.md](request-header.md) | The class, app and epoch in a request's header |
| [transport.md](transport.md) | The transport's cost for a block |
| [tcp-idle-restart.md](tcp-idle-restart.md) | One round trip for a fragment on a distant link |
| [overload.md](overload.md) | Past capacity: pacing, shedding, and what still limits the rate |
| [separate-clients.md](separate-clients.md) | Many clients behind one queue in the network |
| [time-at-the-limits.md](time-at-the-limits.md) | Where the time goes with 33 validators out, in a burst and in an overload |
| [queue-reports.md](queue-reports.md) | Validators report their queues, and apps pause between uploads |
| [load-signal.md](load-signal.md) | Overload without shedding, and the rate of a large validator |
| [fair-scheduler.md](fair-scheduler.md) | One scheduler for reads, fixed memory pools, and connection shares |
| [memory-bounds.md](memory-bounds.md) | Adding up a validator's memory |
| [memory-pool.md](memory-pool.md) | One pool for the clients' buffers |
| [limits.md](limits.md) | Every bucket and budget of a validator, and why they stay apart |
| [late-fragments.md](late-fragments.md) | Repair of fragments that a congested network only delays |
| [overload-causes.md](overload-causes.md) | Why overload fed itself |
| [streams.md](streams.md) | Following apps without polling, and resuming without a gap |
| [stream-tests.md](stream-tests.md) | An independent test of streams, the TypeScript client and amendments in the contracts |
| [slow-clients.md](slow-clients.md) | Slow clients and shared buffers |
| [flood-tests.md](flood-tests.md) | An independent test with floods and slow peers |

## Gateway and command line

| File | Subject |
|---|---|
| [gateway.md](gateway.md) | The gateway: bounded memory, verdicts, and what it costs |
| [interchangeable-gateways.md](interchangeable-gateways.md) | Gateways that store nothing: rounds, waiting writes and tokens |
| [gateway-memory.md](gateway-memory.md) | One memory total for the gateway |
| [gateway-write-budget.md](gateway-write-budget.md) | The gateway's write budget |
| [alt-da-network-id.md](alt-da-network-id.md) | Alt-DA verdicts on another network |
| [typescript-client.md](typescript-client.md) | The TypeScript client: the core in WebAssembly |
| [gateway-pacing.md](gateway-pacing.md) | One gateway, many quotas |
| [command-line-safeguards.md](command-line-safeguards.md) | Keeping the command line from destroying or leaking files |
| [process-control.md](process-control.md) | Controlling and ending processes |
| [health-reporting.md](health-reporting.md) | Reporting whether writes succeed |
| [containers.md](containers.md) | Containers and the release binary |
| [deployment.md](deployment.md) | Proxies, limits and mount points |
| [release-0.3.md](release-0.3.md) | The compatibility, upgrade and install checks of release 0.3.0, and the order of CI's stages |

## Testing

| File | Subject |
|---|---|
| [simulation.md](simulation.md) | The deterministic simulation |
| [simulation-checks.md](simulation-checks.md) | Its scenarios and checks in detail, and the seeds that once failed |
| [simulation-release-0.3.md](simulation-release-0.3.md) | The seeds, model checks and mutations for release 0.3.0 |
| [simulation-restart-seeds.md](simulation-restart-seeds.md) | A lock without its grant, and a vote that a wipe erased |
| [simulation-rare-failures.md](simulation-rare-failures.md) | Rare failures of the simulation |
| [simulation-100000-seeds.md](simulation-100000-seeds.md) | What 100,000 seeds found |
| [simulation-not-ready.md](simulation-not-ready.md) | A vote without its fragment, and `ready` |
| [simulation-takeovers.md](simulation-takeovers.md) | Simulating writers without a log |
| [model-check-reduction.md](model-check-reduction.md) | Finishing the model check with three wipes |
| [takeover-model.md](takeover-model.md) | Model checking writes and takeovers |
| [fuzzing.md](fuzzing.md) | Fuzzing |
| [fault-tests.md](fault-tests.md) | Fault tests at 100 validators |
| [writer-kills.md](writer-kills.md) | Killing the writer at every step |
| [promise-check.md](promise-check.md) | An independent check of the promises |
| [promise-check-results.md](promise-check-results.md) | Results of the promise check on wire version 1 |
| [promise-check-completion.md](promise-check-completion.md) | The promise check for chained votes and completion |
| [promise-check-one-machine.md](promise-check-one-machine.md) | The promise check on one machine |
| [promise-check-switchovers.md](promise-check-switchovers.md) | The promise check for switchovers, revocations and range proofs, and its first runs on wire version 3 |
| [promise-check-nominal-load.md](promise-check-nominal-load.md) | The promise check with 100 validators at nominal load, for release 0.3.0 |
| [promise-check-after-0.3.md](promise-check-after-0.3.md) | The promise check with disk faults and a runner for several hosts, and its second whole run at nominal load |
| [promise-check-pending-states.md](promise-check-pending-states.md) | Which pending states the promise check accepts |
| [load-generator.md](load-generator.md) | The load generator |
| [newcomer-check.md](newcomer-check.md) | Following the docs as a new user |
| [independent-reviews.md](independent-reviews.md) | Independent reviews |
| [test-changes.md](test-changes.md) | Changing a test without weakening it |

## Removed and changed tests

Each file records why a test was removed or changed, and what covers its scenario now.

| File | Subject |
|---|---|
| [removed-tests/admission.md](removed-tests/admission.md) | Tests of the validator's admission that were replaced |
| [removed-tests/congestion-window.md](removed-tests/congestion-window.md) | Changed tests: the congestion window |
| [removed-tests/contract-epochs.md](removed-tests/contract-epochs.md) | Tests changed with the contracts' epochs |
| [removed-tests/epoch-changes.md](removed-tests/epoch-changes.md) | Simulation checks that changed with epochs |
| [removed-tests/following-epochs.md](removed-tests/following-epochs.md) | Tests changed when clients began to follow epochs |
| [removed-tests/gateway.md](removed-tests/gateway.md) | Removed tests: gateway |
| [removed-tests/known-issues.md](removed-tests/known-issues.md) | Expected failures that became ordinary tests |
| [removed-tests/model-check.md](removed-tests/model-check.md) | Tests removed from the model check |
| [removed-tests/poller.md](removed-tests/poller.md) | Tests that changed with the pool's poller |
| [removed-tests/probes-and-large-frames.md](removed-tests/probes-and-large-frames.md) | Tests that changed beside the probes and the rebuild |
| [removed-tests/rebuild.md](removed-tests/rebuild.md) | Tests that the rebuild changed |
| [removed-tests/request-path.md](removed-tests/request-path.md) | Tests removed with the commit interval and the signing queue |
| [removed-tests/review.md](removed-tests/review.md) | Independent review of the removed and changed tests |
| [removed-tests/simulation.md](removed-tests/simulation.md) | Simulation checks that changed for release 0.3.0 |
| [removed-tests/store.md](removed-tests/store.md) | Tests removed from the stored formats |
| [removed-tests/testkit.md](removed-tests/testkit.md) | Removed and changed tests: the test kit |
| [removed-tests/typescript-client.md](removed-tests/typescript-client.md) | Changed tests: TypeScript client |
| [removed-tests/validator.md](removed-tests/validator.md) | Tests removed from the validator and from core's signatures |
| [removed-tests/wire.md](removed-tests/wire.md) | Removed tests: transport, command line and promise check |
| [removed-tests/writer.md](removed-tests/writer.md) | Tests of the writer that were removed or changed with its log |
