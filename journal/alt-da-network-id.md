# Alt-DA verdicts on another network

**Problem.** A commitment does not name its network. A gateway with the file of another running network, such as a testnet, has a quorum
that confirms its id, finds every valid certificate invalid, and answers 418. A node that skips on 418 then forks for good.

| Option, none measured | Outcome |
|---|---|
| Put the network id in the commitment | Does not cover the commitments already on chain, and a batcher could stall the chain with a foreign id |
| Give verdicts only after one valid commitment was seen | After a restart, a node stalls at an invalid commitment that other nodes skip |
| Give verdicts only about apps that the network knows | An app may use one key on both networks |
| **Give code 3 only with `--network-id`** | Chosen. It needs no state. A wrong file fails at the start, and without the option the node stalls, which can be repaired |

Codes 1 and 4 need no option: decoding does not depend on the network, and an invalid encoding has a certificate that verified.
An operator who copies the id from the wrong file is not protected.

This now applies to version 0 only. [Version 2](bugs/alt-da-commitment-names-no-network.md) names its network.
