# An order that reached one node could be crowded out

A model found it by reading. A node vouches for an order that it got from its author, or from over a third of its siblings. Any other is a rumour, and each copy to a new disk puts a liar's rumours between the true ones. After about three copies the order no longer fits in an answer.

**Cause.** `restore --order` tried each node once. One that was down could get the order only as a rumour.

**Fix.** The restore notes the nodes that it has missed in `untold.json`, among its node's state. That node tries them until each has the order, across its own restarts. No call is at stake until the new validators have run.

| Option | Why not |
|---|---|
| Tell a node unless it shows the order | It also shows a rumour. |
| Tell every node at every start | A keeper has room for four words of each author, so this would erase earlier orders. |
| Rank rumours by how many lend them | Sound nodes pass the lies on too. |
| Also tell the members named with `--without` | Built, and taken out. A rehearsal names them all, and would then dismiss the real validators. |

**Later.** The note was first among the node's state, so it was lost with one machine. It is now in the data, so every machine that is restored from that data delivers the order too. Only if all of those are lost first do the nodes that were missed keep a rumour, and that is over a third of the new validators.

**Test.** `TestANodeThatMissedAnOrderGetsItFromItsAuthor`. The crowding itself was worked out, and not run.
