# A callee can name in its result a document that only its caller has

**Found by** a developer, a model. It is open, and cannot be mended while three promises stand.

**How it shows.** The callee knows an ID, as from a proof, and lists it in its result. The caller's app downloads that ID, gets its own copy, and takes it for the callee's.

**Why it stays.** The promises are these:

1. An outcome does not wait for its result's documents, and lists their IDs.
2. A service can read any document that it holds, by its ID alone.
3. No peer learns what else a service holds, or bars its use.

Take an honest callee whose gateways are down, and a liar. Both send the same receipt and then show nothing, so the caller's side must treat them alike. By 1 the app gets the ID, and by 2 it gets the content.

| Way out | What it breaks |
|---|---|
| Hold the outcome if the service has the document from elsewhere | 1, and 3, since the callee sees its ack wait. The copy can also come after the outcome. |
| Refuse downloads while a result has named the ID and not shown it | 2 and 3. Any callee could lock a document. |
| A receipt that proves knowledge of the salt | The ledger has no salts, and a gateway has none before the copy comes. A liar can also pose as release 0.7.0. |
| An ID that is a public key, with which the receipt is signed | Nothing, for new documents. It is a new format, which members on 0.7.0 could not check, and every stored ID would stay as it is. |

The first [was built](../../experiments/held-outcomes/README.md), and does keep the app from its own copy. But an honest callee whose transfer never came held that outcome, and the pair's next, for all of a simulated month.
None of its two calls settled where the caller had the document, and both did where it had not, so a peer can learn that too. That trades the wrong answer for a halt and a leak.

The last is the way, in a release that may change the format. The content is always the right one for its ID.

**Test.** `TestA4AnAppCanTellThatACalleeHasOnlyNamedItsDocument`, which is expected to fail.
