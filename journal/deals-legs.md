# A deal on the pairs of its later legs

A deal is named by its first leg, and outside the broker it was taken for that leg. Independent testers, all models, showed that merely reordering the legs changed a `Sender`'s order, backpressure and listings.
The aim is that it changes only the deal's name. Only the chosen options were built.

| For a `Sender`'s order | Judgement |
|---|---|
| An `after` for each leg | It is a new form of operation. |
| `Send` blocks until the deal is saved | One stuck ledger would stop the sender's other pairs. |
| Every deal waits for all that is before it | A stream of like deals would fall to one for each wait for finality. |
| **A marker in the chain of each later leg** | Chosen. A marker holds back what follows it, and its deal waits until it is first. A deal need not wait for one on its own first pair, since its `after` covers that. |

The wrong guess was that the lower rate would only cost time. A tester's storm, which mixes deals and calls at hundreds a second, [queued them until their keys were too old](bugs/held-deals-outlast-their-keys.md).
So `Send` does block after all, but only once eight deals wait on one pair.

A deal behind a failed call is still sent, with an `after` that nothing can meet. Failing it in the client would be simpler, but its key may have a call from an earlier process.

| For listings | Judgement |
|---|---|
| An entry for each leg | Programs that count entries would count a deal several times, and a cursor cannot point inside an outcome. |
| Index every leg | The index is made from the catalog's lines, which are in the state. |
| **One entry, with all the legs** | Chosen. A deal has at most one leg at a peer, so a listing by peer shows that one. It must read all of the service's blocks. |

A deal's wait at a gateway, and its room in the client, cannot count against every leg, since deals that are stuck at one ledger would then fill the shares of the others.
They count against the deal's set of ledgers instead. A gateway hashes those sets into 256 shares for each token, to bound their number.
