# A reseat passed over a block that only the gateway had seen

An independent tester, a model, reseated a ledger on a backup while its peers were down. A call that the gateway had confirmed was lost, though the gateway still held its attestation.

**Cause.** The command asked no gateway, and the new validators took nothing that the former ones had signed for proof.

**Fix.** `restore --order` and `settlement sign` read the files of the gateways on their machine. A reseated node also weighs what its own gateways show under each set that an order has replaced, and ends with `two histories`.
Other members are not heard with such a block, since the replaced keys may be stolen. A set may come back by a rotation, so a block above the node's last counts only if it is not the newer of the two.

**Cost.** A gateway that followed the replaced validators after the reseat stops the ledger too, until a vouch.

**Test.** `TestAReseatHeedsTheGateway`.
