# A gateway's window shrank to a trickle while its ledger had room

A model found it in the first trial at full size with [bounded blocks](../bounded-blocks.md). A member's manifest waited 2 s at its own gateway, while quick blocks had 2 MB and 0.1 MB in turn.

**Cause.** The window took a batch that missed its cut for a sign that the block was full, and shrank to what that block had taken. On slow hosts a batch that is signed when one block has run misses the next anyway.
So each smaller window confirmed the guess. It needs a backlog to start, and a window that followed the room made one after a few slow blocks.

**Fix.** While a ledger states its room, the window is two of those, and guesses nothing. A ledger states none once its blocks are over half of their capacity, and there the window guesses as before.
A quiet call may now wait two blocks behind its own gateway's burst, and not one. A gateway that is more than two blocks from its proposer cannot fill the room alone.

Slowing two nodes did not show it on one machine. With 50 ms each way between gateways and nodes too, as in `manifest-source`, it did at once. Two nodes lost 70% of their time for the burst's first 2 s, and the builds ran in turn on four shared cores.

| The manifest's p99.9, s | Seed 7 | 8 | 9 |
|---|---|---|---|
| Before | 3.7 | 8.1 | 6.4 |
| After | 1.5 | 1.3 | 1.6 |

**Test.** `TestASlowWayToTheProposerIsNotTakenForAFullBlock`. Without the fix its blocks fall from 8,000 calls to 254.
