# A member could run on one adapter, and believed it

It was a known issue, which a model had [shown](attached-ledger-believes-one-adapter.md). A faulty adapter with no sibling can report false saves and outcomes to its member's gateways, and the manual only advised running three.

Off loopback that set-up is now refused. `init` makes none, no admin's change leads to one, and a gateway does not start on one. The admin's commands and the adapters still run, since they are how a member gains two more.
So until then the admin believes its only adapter. On loopback the adapter shares its machine with the gateways, as a simulated ledger's node does.

The cost is two more adapters, which may share a full node, and a step in the upgrade.

`TestNoGatewayOffLoopbackRunsOnAdaptersThatCannotOutvoteOne` fails without the fix.
