# A spare could not be removed while a validator was down

The project's journal listed it. A node counts as a spare only if other nodes prove every validator key, since it may deny its own. One that is down proves nothing.

But a proof of possession names its holder and no time, and nodes give each other theirs on every link. So each node keeps the last ones of every other, beside its watermark, and
passes them on to an admin, who checks them. A silent node keeps the seat that it so proved, or whose key file is on the admin's machine. `--replace` goes by that too.

| Tried or weighed | Against |
|---|---|
| The admin notes each proof that it has checked | Built first, and removed. An admin's new machine had no notes. |
| Nodes keep the proofs in memory | Every change of nodes restarts them. |
| Take the spare's word when as many nodes are silent as keys are unclaimed | A validator that hides its key could be removed with its seat, while a spare is down. |

A validator that has been down since before every running node got this release must still answer, or be replaced.

**Cost:** a node reads a small file at each new link, and writes it without a sync if the peer's keys have changed.

`TestASpareIsRemovedWhileAValidatorIsDown` restarts the other nodes first. It was seen to fail without the change.
