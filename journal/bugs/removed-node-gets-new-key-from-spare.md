# A removed node got the ledger's new decryption key

The [audit](../audit.md) suspected it, and an independent tester, a model, showed it with no fault at all. Nodes hear of a removal one by one.
A spare that had not yet heard fetched the new secret and passed it on. It then wanted another key, but a spare never proposes, and nor
does a validator that dies just then.

A node that asks for a secret now sends a digest of its list of nodes, and is refused unless the giver has the same list. So a key that is
made after a removal never reaches a node that would share it with the removed one. Putting the list into the state was not needed, and
would have waited for rules 4.

The cost is that a node whose list is out of date gets no new key until it has caught up. A node of the third release sends no digest and is
served as before, so remove nodes once all are upgraded. `TestR19ANodeThatHasNotHeardOfADepartureGetsNoSecret` shows it.
