# A second admin half removed a relay

An independent tester, a model, removed a member's own relay on a machine with no record key. It kept its access to the peers, and a later `relay add` left it shut out at home.

Without that key the relay passed for another member's, and a record never brings back a relay that it already listed.

The removal now fails unless `--ledger` names the ledger. `relay add` also registers the relay, at the cost of one more block.

`TestARelayIsNotHalfRemoved` in `internal/ops/cli` fails without the fix.
