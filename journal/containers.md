# Containers and the release binary

## Problem

Operators had systemd units only, and the release binary had 105.8 MB, most of it line tables.

## Choices

| Choice | Why |
|---|---|
| `strip = true` in the release profile, and a `profiling` profile with symbols | 19.5 MB. A panic still names its file and line, but a backtrace needs the other profile |
| A `setup` service that runs `--init` once | In a validator's entry point, `--init` on an empty volume would hide a disk loss, and the validator would vote without its locks |
| Keys in one volume, and data in one volume a validator | Deleting a data volume is then a disk loss that the network repairs. Every container can read every key, so the network is for development only |
| Debian slim, not an image without a shell | The setup script needs a shell, and the health checks need `curl` |
| The servers wait for `setup`, not for each other's health | One dead validator must not keep the gateway from starting |

## What was checked

No Docker engine was available. `scripts/check-compose` reads the services from `docker-compose config` and runs their commands as plain processes.
The build stage's `cargo build` was run once on a copy of exactly the files that the container file copies.
[deploy/container/README.md](../deploy/container/README.md#what-is-tested) lists what was not run.
