# A settlement left withheld calls without an outcome

A tester, a model, settled with a peer for which 25,600 calls were [withheld](../insisting.md), and 5,600 stayed open. A block rolls back only so many, and a route that was gone never put itself on the next block's agenda.

Now it does, while its list is unfinished. `TestR29AllWithheldCallsAreRolledBackThoughThatTakesManyBlocks` shows it.
