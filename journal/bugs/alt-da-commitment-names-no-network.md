# An Alt-DA commitment names no network

**Found by** the [review of the verdicts](../alt-da-network-id.md).

**Symptom.** Without `--network-id`, any invalid certificate got 503 for ever. With an id from the wrong network file, valid commitments get 418.

**Fixed: what the commitment decides alone.** A signature that is no point of the group, and a signer bitmap that is a quorum for no committee size, are invalid on
every network. They get code 3 without the option. This covers random bytes and damage to the signature.

**Open: a well-formed signature that fails under this network's keys.** Take a commitment C that is valid on network A, and a gateway of network B.

1. The chain uses A, and the gateway's operator has the wrong file. 418 forks the node.
2. The chain uses B, and its batcher posted C. Every other node skips it, and 503 stalls this one.

The request, the gateway's files and options, and every answer of B's validators are equal in both cases, so no gateway is right in both. A new commitment version with
the network id does not help: in case 2 the batcher posts A's id too. A blob id does not depend on the network id, and an app may use one key on both networks, so
neither is evidence. Only the chain's configuration tells the cases apart, and `--network-id` is how the gateway gets it.

**Tests.** `a_certificate_that_no_network_accepts_gets_its_verdict_without_a_network_id`. The two cases are `known_issue_a_network_id_from_the_wrong_file_drops_valid_commitments`
and `known_issue_a_foreign_commitment_stalls_a_node_without_a_network_id`.
