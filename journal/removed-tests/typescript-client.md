# Changed tests: TypeScript client

No test was removed. The vector tests now run on the WebAssembly package and on the first implementation, in `test/reference`.

| Test | Change | Reason |
|---|---|---|
| `an invalid network file is rejected with its cause` | Its message patterns accept the wording of both implementations, and it also requires the reason `invalid_network` | The package's messages now come from the Rust core |
| `opening ... gives the blob's bytes` | Runs on the reference only | The package exports no check of a bare opening. The core's own test runs these vectors, and the package verifies whole proofs |
| `a state links to its direct predecessor only` | Moved to `verification.test.ts` | The reference has no copy of that check |
