# Checks for release 0.3.0

## Compatibility with 0.2.0

| Comparison | Result |
|---|---|
| Commands and options in `--help` | None is gone. Two defaults of the gateway changed |
| JSON fields and exit codes of 30 commands | None is gone or different |
| Documented metrics | None is gone |
| `openapi.json` | Only the error bodies of Alt-DA's `/get` are gone. Four error reasons are new |
| Public Rust items, by a textual comparison | New fields and variants that the changelog lacked, such as `CertificateError::UnknownEpoch` and `AppView::delegation` |
| 0.2.0's TypeScript and ledger tests, on `ad29ba7` | All 83 pass |
| The shell commands of 0.2.0's three tutorials, with other ports and without the ledger's | They succeed |

One break was an accident. The gateway's systemd unit had lost `StateDirectoryMode=0700`, although installations of 0.2.0 keep
their app keys in that directory. The line is back.

## Upgrades

Each run had 7 validators and 5 apps. The earlier release wrote 100 blocks, blobs, Alt-DA commitments and an export. Then three
validators were killed, ten more blocks were posted, and the gateway was killed. After the changelog's procedure with `daacddbd`,
the run continued each chain, rotated a key, replaced a validator and restarted the network. After each of those it read every
block, blob and commitment, verified the earlier certificates, and resumed and verified the export.

| Earlier release | Step 2 | Of the ten unacknowledged blocks, certified | Lost or wrong |
|---|---|---|---|
| `3396b40` | Followed | 6, by the earlier release | 0 |
| `3396b40` | Skipped, and all validators killed | 3 | 0 |
| `43a83c5` | The same | 9 | 0 |
| `8c8d821` | The same | 3 | 0 |

The earlier changelog told users of the two oldest releases to run `certda synchronize`, which those do not have.

On a fresh clone of `daacddbd`, the demo, `scripts/check-install` and an install of the packed npm archive succeeded.

## The order of CI's stages

CI took 23 to 24 minutes, with every stage in sequence. It now has three phases: all builds and lints concurrently, the
workspace's tests alone, and then the four small suites concurrently. Running the small suites beside the workspace's tests
would save more, but would change the load under which the fault tests pass, so it was not tried.

On 32 cores with a load average of about 100 from other work, the last phase took 186 s, and its four stages took 429 s together.
The first phase took 575 s, the time of the workspace's lints and build. Its other five stages took 6 to 333 s each.
