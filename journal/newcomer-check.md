# Following the docs as a new user

A model that had written none of the code followed only the README, docs/ and `--help`, with a debug build
on a shared, overloaded machine. It opened the source only to fix something that it had already stumbled on.
The `sh` blocks of the three tutorials were extracted and run as written, before and after the fixes.

## The runbooks

The network was the operator tutorial's: 7 validators on loopback, a directory and a separately generated
key for each, and the default 30 s vote window. A loop posted random blocks of up to 512 KiB with `--sequence`,
about two a second. After the runbooks marked with a block count, `audit replay` exported the chain, each block was
compared with its source file, and `audit availability --all` counted the holders. No block ever differed.

| Runbook | What was done | Result | Blocks compared |
|---|---|---|---|
| Add an app | A second app was admitted, and then given another quota | It posted at once; no validator was touched | 7 |
| Lost disk, restore | Both at the same time: one empty directory, and one older copy with `--recover` and SIGINT | Both `ready` after 42 s; no post failed; 7 holders | 92 |
| Move to another disk | `cp -a`, while three others restarted in turn | `ready` after 42 s; no post failed | 190 |
| Rolling upgrade | From the build before these fixes to the one after | 2 to 3 s for each validator; no post failed | 343 |
| Full disk | A 2 GiB tmpfs filled by another file; a restart while it was full | `/health` 503; no post failed; healthy within 2 s of the deletion; 7 holders again | 212, 239 |
| Damaged storage | 100 random bytes written into a segment | One damaged record, repaired | 8, with `get` |
| App failover | SIGKILL of a post, and the directory moved | Continued at the same sequence | 250 |
| App failover | SIGKILL of a gateway whose proposal had 4 of 5 votes; only the key and the grant kept | The proposal was finished from the fragments. **Stumble 1** | 356 |
| 3 of 7 disks lost | One validator forced | Writes halted, reads by certificate and blob id worked, and all recovered | 309 |
| 4 of 7 disks lost | Two validators forced; first with a survivor down | Exit code 3 named the survivor; then all recovered, with 7 holders | 386 |

The first attempt at a pending proposal was the check's own mistake: a command-line post asks a quorum for the
head before it signs, so with three validators down it leaves nothing pending. It takes a running gateway.

## Stumbles in the product

| | Stumble | Fix |
|---|---|---|
| 1 | After a failover, a post finished the old writer's proposal and exited with 6. The runbook says to apply that block, but `get` reported it as pending until the app's next post: the process had exited without submitting the certificate | `post` and `post-state` flush after an error too. The new test failed before the change |
| 2 | `post --certificate app/app.key` replaced the secret key, although the docs promise that keys are never overwritten. `get --output` and `--proof` shared the code | Every output path is checked for a key file first, through symbolic links too |
| 3 | `certda_validator_writable_bytes` showed 1.5 GB on a disk with no free byte: maintenance failed before it measured | It is 0 while the disk is full |
| 4 | `keygen validator --address 0.0.0.0:7400` was accepted, and would go into everyone's network file | A usage error that points to `listen` |
| 5 | `get --output /dev/stdout` appended the summary to the blob | The summary goes to standard error, as with `-` |
| 6 | Errors repeated their cause, up to three times (`verify`, and every data directory error) | A cause that the previous message quotes is printed once |
| 7 | `--app-id app-0` and a root with one digit missing both gave "Odd number of digits" | The error names the character, or the expected and actual number of digits |
| 8 | `verify` refused hex wrapped over lines, as `xxd -p` writes it | Line breaks are accepted |
| 9 | `verify` on saved `--json` output or on UTF-16 text gave no hint | The error names the `certificate` field and ASCII. Accepting the JSON was rejected: "valid" would seem to cover its other fields |
| 10 | The end of retention was `expiry_ms` in the gateway and `retained_until_ms` on the command line | `retained_until_ms` in both |
| 11 | A locked app directory gave exit code 3 from `post` and 1 from `gateway` | 3 from both, as documented |
| 12 | A second `--init` only named a file, `anchor-1`, which invites deleting the directory | It adds that no initialization is needed |
| 13 | `--help` gave 30 s as the timeout of commands whose default differs | It lists the defaults |

## Stumbles in the docs

| Stumble | Fix |
|---|---|
| The README linked to no page, and two tutorials did not say how to get `certda` | The install command, and a table of pages |
| The auditor's tutorial never set `$APP`, so its first replay failed | It sets it |
| The runbooks' probe port, 7401, is validator 1's protocol port on the tutorial network, and `run_validator` had no counterpart there | A table of substitutions |
| A new network that skipped `--init` stays `catching_up`, and the only matching advice was the forced recovery | A row of its own, which was then followed |
| A validator restarted on a full disk stays `catching_up`, and one with a full disk appears as `denied` in an audit | Both are stated |
| The failover needs a copy of `app.key`, and nothing told an app to keep one | The steps for a real network include the backup |
| `audit replay --all --follow --to N` does not end at `N` | It is stated |
| The tutorials left directories under /tmp, which a second run would reopen | They delete them |

## Mistakes that were already handled

Over 150 commands and requests covered wrong files and networks, mistyped hex and units, missing flags, files with a byte
order mark and CRLF (keys, public files, network file, configuration, grant, token, trace, JSON body), and
repeated steps. Exit codes 0 to 6 were each seen where documented.

## Not checked in the first pass

The systemd installation (the runbooks ran through the tutorial's shell functions), separate hosts, a skewed
clock, a corrupt index, `--skip-peers`, `network generate`, `bench merge`, the Rust SDK, and a rollback of a block device.

## Second pass, before the first release

Another model that had written none of the code repeated the check with a release build, on 8 cores of a shared
machine, with 4 to 13 validators. It read the command line's source beside the docs. The three tutorials ran as written, with the
sample ledger, and so did the SDK's example. The metric tables match what a validator and a gateway export.

| Runbook | What was done | Result |
|---|---|---|
| Restore; corrupt index | At the same time: a `tar` backup with `--recover`, and random bytes in every index table | Both `ready` after about 42 s. The start rebuilt the index by itself |
| Move, full disk, damaged segment | `cp -a` to a tmpfs, which was then filled; 100 random bytes in another validator's segment | `disk_full` was 0 within 1.5 s of the deletion; one damaged record |
| Rolling restart, quota, failover | One build throughout; a stale app directory, and then none of its log | 2 s for each validator; posts continued at the next sequence |
| 3 of 7 disks lost, 1 survivor down | `--skip-peers 3` on two validators | Exit code 3 without the flag; 40 s for each with it; the third recovered by itself |
| Skewed clock | libfaketime: a validator 120 s ahead, and writers an hour ahead and behind | `/health` failed after 5 s and recovered 3 s after the correction; every post succeeded |
| Repair does not finish | A wiped validator with a closed port as its own address | Not reproduced: its 20 blobs were repaired anyway |

In the first four rows no post failed, and at the end all 57 blocks equalled their source files and had 7 holders.

| Defect | Outcome |
|---|---|
| `post FILE --certificate FILE` replaced the block with its certificate. `get` did the reverse, and an output could replace the network file | Refused |
| `CERTDA_LOG=certda_validator=debug`, from the runbooks, turned off every other crate's warnings and errors. An empty value or a mistyped level turned off warnings too | Targets extend the default filter |
| After Ctrl-C in the first `localnet up`, a second one waited for uninitialized validators until its timeout, and reported "no problem" | A marker file, and an error with the remedy |
| An empty `CERTDA_APP_DIR`, `CERTDA_NETWORK` or `CERTDA_LOG_FORMAT` failed every command | It counts as unset |
| `demo --dir` did not create its directory | It does |
| `validator.toml` accepts a byte rate of 0, which stops reads or repair | Refused, for the scrubber too |
| A parse error of the network file quotes the line, which is secret if the file is a token or starts with a key's seed | One parser for all TOML files, which names the line by its number |
| `bench merge` counts a file twice if it is named twice; `app show` prints another app's grant without a warning | Refused; a warning |

Each fix has a test that failed without it. Already handled: wrong keys, networks and data directories, a second process on a
directory, a full output disk (`get` leaves no file, and an export resumes), Ctrl-C in `post`, `get`, `audit replay`, `bench` and `demo`,
and a closed pipe.

| Single runs, in ms | 6 B | 64 MiB | 1,000 blocks of 200 B |
|---|---|---|---|
| `post`, with a state | 143 | 1,565 | |
| `get` | 136 | 585 | |
| Gateway post | 35 | 1,194 | |
| Gateway read | | 868 | |
| `audit replay`, with an export, `verify-export`, `availability --all` | | | 563, 1,176, 152, 573 |

The slowest results had a cause in the docs or the input: repeated 64 MiB posts wait up to 4 s for the default quota, and
`verify` takes 1.3 s to refuse 64 MiB of random bytes. Still not checked: systemd, separate hosts, a failing sync, and a rollback of a block device.

## Third pass, before the second release

A model that had written none of the code installed a release build as the README says, on an overloaded machine, and used 7 validators.
The `sh` blocks of the three tutorials ran as written, with the sample ledger. These calls were then made from the docs alone:

| Call | Result |
|---|---|
| `app list`, `GET /v1/apps` in two pages | The heads, counts and bytes of what was posted; 400 for a `limit` of 0 or 1,001 |
| 64 concurrent PUTs, started in descending order, and a read of the last with `?wait=30s` | All 200. A gap got 409 after 4.0 s, and `?wait=1s` got 404 after 1.0 s |
| Basic and Bearer authentication, a token for one app, an invalid token file | 200, 401 or 403, as in the table of `gateway.md` |
| App directories moved into and out of `--apps-dir` | Served, or released to the command line, at the check 4 s later |
| `verify --blob`, from a file and from standard input | Exit code 0, and 5 with one more byte |
| An export of 3 apps in 9 parts, 2 of them archived, then resumed | `verify-export` exited with 0 for all parts, 4 without the archive, and 5 with a part left out |
| The version | The same in `--version`, `status`, `/v1/status`, the status page and both `build_info` metrics |
| The status page in Chromium, with 2 validators killed | It named both, and warned that one more failure halts writes |
| An app restored from its key and grant, with no proposal pending | The command line and the gateway both continued its chain. Other content at the head got exit code 6 |
| `scripts/check-compose` | Passed |

| Defect | Outcome |
|---|---|
| A write with a wrong `Content-MD5` was certified (reported earlier, and reproduced) | 400, for `Content-Digest`, `Repr-Digest`, `Digest` and trailers too |
| `app show` exited with 0 for an altered grant, although it had the network file (reported earlier, and reproduced) | Exit code 1 |
| The auditor's tutorial archived the only part, so its last `verify-export` printed nothing and exited with 0 | A warning that nothing was verified. The tutorial resumes the export first |
| `verify-export EXPORT ARCHIVE` reported intact files as out of sequence, with no remedy | The message states the order |
| The gateway logged the removal of an app, but not an addition | It logs both after its start |
| The auditor's tutorial posted "block 1" at sequence 0 | It counts from 0 |

RFC 9530 lets a server ignore a digest field whose algorithms it lacks. The gateway refuses one, because its sender expects a check
and a certified state cannot be withdrawn. Vendors' checksum headers, such as `x-amz-checksum-crc32`, are still ignored.

Not changed: the error for `?wait=10` says "expected a duration" without naming a unit, and `?wait=` on `head` is ignored.
Not checked: the image build and anything else that needs a Docker engine, and a restore while a proposal is pending.

## Fourth pass, before the third release

A model that had written none of the code followed the rewritten manual with a release build, on an overloaded machine, with 4 to 10 validators.
The `sh` blocks of the four tutorials and of `epochs.md` were extracted and ran as written, with the sample ledger. The one substitution was
conda-forge's wasm32 toolchain for `rustup target add`. The test kit of the settlement tutorial was a slightly older build.
The README's demo, the SDK's `post_and_read`, and the TypeScript example (from the packed archive) ran too. No data was lost, and no answer was wrong.

The runbooks ran one after another on the operator tutorial's network, which ended in epoch 5 with all 12 blocks replayed and on 7 holders.
No load ran meanwhile. The rows marked with an asterisk used networks of 4 validators.

| Runbook | What was done | Result |
|---|---|---|
| Lost disk, restore | Both at once | Both `ready` after about 43 s. `--recover` on unchanged data* still held after the restart |
| Full disk* | A tmpfs filled by another file | `the disk is full`, with the state still `ready`; healthy at the check 4 s after the deletion |
| Larger disk, several disks | `cp -a`; a directory added, emptied, replaced and retired | Each state as documented. The failed directory is a `warning`, not a `problem` |
| Damaged storage* | 8 bytes overwritten in a fragment | One damaged record, repaired |
| Stalled disk* | `fsfreeze` of a loop device | Reported at the check after 8 s, and cleared after the thaw |
| A validator does not vote* | 2 of 4 skipped `--init` | The documented log line; the remedy worked |
| An app has stalled* | `monitored_apps` added, and SIGHUP | The metric appeared |
| Skewed clock* | libfaketime, 20 s ahead | Reported, and cleared without a restart |
| Rolling upgrade* | From an earlier build of this wire version | A post succeeded after each step, and all replayed |
| An operator leaves, move, leaked validator key, leaked admin key | Each approved at the prompt | As documented. The old validator exited with 0 |
| An amendment is stuck | All withdrew after one approval | `is closed`; `--retry-locked` exited with 4, and `--retry` passed |
| Quota, writer keys, revocation, failover | With `--offline`, and with an `openssl` signer | Exit codes 7 and 6 where documented; the chain continued each time |
| 3 of 7 disks lost | One validator forced | It exited after 40 s, and the other two were `ready` 41 s later |

These limits and defaults were observed in the running programs, and agree with the manual:

- Gateway: port 3100; the blob limit of 64 MiB and the state limit of 16 KiB, each at the limit and one byte over; 256 header fields; 100 apps in a stream;
  tokens of 15 and 16 characters; 2 s for a gap; 1 s for `synchronize`; 2 s to notice an app or a token; 50 s for a wait; the Alt-DA prefix `01 63 02`;
  a commitment of 169 bytes with 7 validators, whose signer bitmap is 12 bytes shorter than with 100; the final frame of a range; statuses 400, 401, 403, 404, 409, 410, 413, 418, 431 and 503.
- Network: a vote window of 30 s; a clock allowance of 5 s; quorums of 3 of 4 and 5 of 7; 3 holders for a read with 7; quotas of 16 MiB/s and 40 requests;
  40 s for a recovery, a restart and a forced recovery; 5 s for a stalled disk.
- Command line: ranges of 0 bytes and of 1 MiB plus one refused;
  100 samples, the 30 s timeout and the state directory in `--help`; exit codes 1, 2, 3, 4, 6 and 7.

These were only compared with constants in the source: 64 states in flight, bursts of 3 and 6 s, 32,768 apps, 16,384 kept grants, 10,000 monitored apps,
64 directories, 1,024 siblings, 250 ms for a slow disk, and 64 KiB/s for a slow client.

| Stumble | Outcome |
|---|---|
| Just after a recovery or a withdrawal, `network approve` warned that the attempt was "more than clock_allowance ahead of the validator's time", which reads like a clock fault | The refusal names the remaining delay and its usual cause, with a test. The runbook has a row for it |
| `?wait=100s` got 400, although the page only said that a wait ends after 50 s | The page states the limit of `60s` |
| Request headers of 100,000 bytes passed the limit of 64 KiB, and 125,000 did not. The HTTP library checks its buffer only when a parse is incomplete | The page says so. The code is unchanged |
| The runbooks said to check for `ready`, which a validator with a full disk still is | They also say to check the `problem` column, and what else that column shows |
| After a plain restart, a voting validator reports `waiting for its earlier votes to expire` | The upgrade runbook says that this is normal |
| The restore runbook masks the service at boot, and later starts it without removing the mask (found by reading) | The step says to reboot without it |
| `unverified_states` is empty for a range beyond the head, although the page said that it names every failed app | The page is corrected |
| Network file, vote, quorum, grant, committee, epoch, challenge period, seat, attempt and lock were used before any definition | Each is defined where it first appears |
| A second process on a data directory prints "data directory: data directory ..." | Not changed |

A search for similar sentences across the manual found only definitions, warnings and one-line summaries that each page needs, so this pass did not shorten it.
The corrections added about 360 words.

Not checked: systemd, containers, separate hosts, a failing sync, a corrupt index, `--skip-peers`, a repair that does not finish, a locked amendment,
an app that is `pending`, and `check-pending` with a block that is really pending.
