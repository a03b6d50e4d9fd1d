# Tests changed with the contracts' epochs

| Test | Change | Why |
|---|---|---|
| `network_show_prints_the_latest_epoch_and_calldata_the_first` | Now `network_show_and_calldata_print_the_latest_epoch`. Its comparison with the first file uses `--epoch 0` | `calldata committee` prints the latest epoch by default |
| `votes of another epoch are refused`, in `contracts/` | Expects `UnknownEpoch` for a file of epoch 1, and still `InvalidSignature` for its votes in a file of epoch 0 | A file now names its epoch |
| `checks/promises/run-local` | Lasts 165 s instead of 140. The earlier faults keep their intervals and start 25 s later, and the dishonest apps keep their rate | A new validator needs a period without f other faults. A replacement just before the two wipes delayed them by 9 s, until the validators were `ready`, and so made that fault milder |
