# Tests changed with the contracts' epochs

| Test | Change | Why |
|---|---|---|
| `network_show_prints_the_latest_epoch_and_calldata_the_first` | Now `network_show_and_calldata_print_the_latest_epoch`. Its comparison with the first file uses `--epoch 0` | `calldata committee` prints the latest epoch by default |
| `votes of another epoch are refused`, in `contracts/` | Expects `UnknownEpoch` for a file of epoch 1, and still `InvalidSignature` for its votes in a file of epoch 0 | A file now names its epoch |
| `checks/promises/run-local` | Lasts 165 s instead of 140. The earlier faults keep their intervals and start 25 s later, and the dishonest apps keep their rate | A new validator needs a period without f other faults. A replacement just before the two wipes delayed them by 9 s, until the validators were `ready`, and so made that fault milder |

Three earlier runs of `run-local` with the new steps failed, and the new steps were changed as follows:

| Failure | Cause | Change |
|---|---|---|
| `app publish` reached no validator after an amendment | The command did not follow amendments | None. The product had been fixed meanwhile |
| A block got `preempted` 2.01 s after its new key was installed | The gateway's scan, which starts every 2 s, replaced the key during the request | The app waits 2.5 s |
| The rotation of an honest seat took 53 s, and ended after the final reads | Both Byzantine validators reported that they were not `ready` (H7) | The step rotates one of their seats |
| `network approve` exited with 1, for an amendment that took effect | The validator had locked the draft just before its operator's approval arrived | The script requires the certified amendment, and not each exit code |
