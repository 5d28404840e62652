# A change to a ledger's list of nodes restarts them all at once

The project's journal listed it. A node followed a new list by starting afresh, and all heard of it within one poll.

Turns were built as a trial: each node waited for a slot of 2 s on the Unix clock, by its place in the list. The longest time without a block,
with four validators, blocks of 200 ms and a spare that never ran, in four runs each on a busy machine:

| Change | At once, s | In turns, s |
|---|---|---|
| Add a spare | 0.8 to 1.0 | 0.3 |
| Remove it | 0.6 to 1.0 | 1.5 to 2.2 |
| Add one while a validator is down | 1.9 to 4.1 | 4.7 to 8.2 |

So they were dropped. With a validator down every turn is a halt, and that is when nodes are most often changed. After a removal the nodes that have followed it propose a
decryption key that [the others may not have](removed-node-gets-new-key-from-spare.md), which is the likely cause of the lost rounds. Turns also keep a removed node trusted for longer.

The fix is to change the list in a running node, which the mesh, the clock, catch-up and the keyring each index. [That was done later](../live-nodes.md).

`TestCallsGoOnWhileADeadValidatorIsReplaced` covers it.
