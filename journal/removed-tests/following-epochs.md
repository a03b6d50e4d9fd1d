# Tests changed when clients began to follow epochs

| Test | Change | Why |
|---|---|---|
| `gateway::alt_da::a_commitment_of_a_later_epoch_gets_no_verdict` | Renamed to `..._gets_a_verdict_only_from_a_current_quorum`. It expects 418 while a quorum answers in the earlier epoch, and 503 without one | A batcher could stall every rollup node for good with one commitment that names epoch 60,000. H4 makes the verdict safe: see [following-epochs.md](../following-epochs.md) |
| `command_line::epochs::verify_accepts_the_certificates_of_every_epoch_in_the_network_file` | A certificate of an unknown epoch gives exit code 3 instead of 5 | 5 means invalid, and a script would discard a valid certificate |
