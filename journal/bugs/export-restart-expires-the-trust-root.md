# A Cosmos chain that restarted from an export rotated to an expired root

An independent tester, a model, ran the SDK's own `export` and `start` on a chain that was older than its trusting period. Every peer followed a
rotation to a root that had already expired, and refused all that came after.

The export keeps the genesis time, and CometBFT gives that to the first block. To the module its root then seemed to outlast the unbonding time,
as after a cut of that time, so it made a new one, dated from the genesis.

The module now has one time, the later of the chain's and its last record's, for rotations, admission, handlers, dated keys and turns at the
encryption key. Storing that time under a key of its own would have changed every block's hash, and older exports would lack it. So it is read
from the last record, once in a block. Only a block whose time falls has another result, and that is the first of a restart, at which all
validators start on one build. A chain that already has an expired root is mended as before, with `peer trust` and `reseal`.

`TestTheLedgersTimeDoesNotFallWithAnExport` shows it.
