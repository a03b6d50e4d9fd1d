# An Alt-DA commitment names no network

**Found by** the [review of the verdicts](../alt-da-network-id.md).

**Symptom.** Without `--network-id`, any invalid certificate got 503 for ever. With an id from the wrong network file, valid commitments get 418.

**Fixed: what the commitment decides alone.** A signature that is no point of the group, and a signer bitmap that is a quorum for no committee size, are invalid on
every network. They get code 3 without the option. This covers random bytes and damage to the signature.

**Undecidable: a well-formed signature that fails under this network's keys.** Take a commitment C that is valid on network A, and a gateway of network B.

1. The chain uses A, and the gateway's operator has the wrong file. 418 forks the node.
2. The chain uses B, and its batcher posted C. Every other node skips it, and 503 stalls this one.

The request, the gateway's files and options, and every answer of B's validators are equal in both cases, so no gateway is right in both. A new commitment version with
the network id does not decide it either: in case 2 the batcher posts A's id too. A blob id does not depend on the network id, and an app may use one key on both networks, so
neither is evidence. Only the chain's configuration tells the cases apart, and `--network-id` is how the gateway got it.

**Fixed: version 2 names the network and the epoch.** The id does separate a third case, an invalid certificate for this network, from those two. That one now gets 418 with no option.
For the two, a stall can be repaired and a fork cannot, so another network's commitment gets no verdict by default.

| Option for another network's commitment | Outcome |
|---|---|
| 418 | Case 1 forks |
| 418 only with `--network-id` | Case 1 forks if the id came from the same wrong file, which is the easiest place to get it |
| Never a verdict | A batcher that was pointed at a test network for a minute stalls its chain for good |
| **400, and 418 for the networks that `--alt-da-skip-network` lists** | Chosen. The operator names what is foreign, and no wrong file can supply that id. A gateway whose own network is listed does not start |

It is 400 as for another layer, because no retry helps, and a load balancer should not eject the gateway. An unknown epoch gets 503, before the certificate is decoded, since a later gateway may serve it.
A dishonest batcher can stall its chain with a new id or epoch, as it already could with an unknown version. The version is 2 because the standard mode omits the first two bytes:
a leading 1 would read as the generic type, and for one network id in 65,536 a gateway in the other mode would take the rest for an unparsable commitment of version 0.

Version 0 keeps its verdicts, or a node could not sync past a commitment that the chain has skipped. A wrong `--network-id` there breaks the assumption that everyone has the same network file.

**Tests.** `a_certificate_that_no_network_accepts_gets_its_verdict_without_a_network_id`, `a_network_id_from_the_wrong_file_drops_only_commitments_of_version_0`,
`a_foreign_commitment_is_dropped_once_the_chain_lists_its_network`, `a_commitment_of_a_later_epoch_gets_no_verdict`.
