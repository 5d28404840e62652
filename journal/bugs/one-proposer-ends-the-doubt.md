# Each validator kept its own list of unheard peers

That made two bugs.

- **One proposer could ignore the list.** After a snapshot that took the bucket back too, its blocks could give an index again, or withdraw the key of a call that a peer had executed. [The design](../unheard-peers.md) had admitted that. A model showed the withdrawal on real processes with no faulty program, by running `proceed` on one node.
- **`proceed` on two nodes of four did not end the doubt,** as a tester, a model, found. The other two refused withdrawals in their turns, and a told node took the doubt again at its next start.

**Fix.** Reports carry the list, and three rules go by it.

1. A validator drops a peer once over a third have heard it or were told to go on. One of those is sound.
2. It votes only for a block that names every peer which it still lacks.
3. It also names any that over a third lack.

Rule 2 alone had been rejected, since three validators that each lack another peer would halt the ledger. But of 2*f* + 1 sound ones, either *f* + 1 have heard a peer and all drop it, or *f* + 1 lack it and all name it. A liar can neither add a name nor take one away.

**Cost.** Up to 512 names in each report while there is a doubt. A call needs two nodes of four to have heard its peer, where one proposer did. A node that alone cannot reach a peer no longer refuses calls to it.

Keys that are dated after the start are exempt, so a voter also checks that time against its own. Proposers take the latest that any node reports. A liar, or a restart, can thus have more such keys wait.

**Tests.** `TestOneValidatorEndsNoDoubtInItsOwnBlocks`, `TestOverAThirdOfTheValidatorsEndTheDoubtForAllAndForGood`, `TestABlockMustNameAllThatAValidatorDoubts` and `TestNoLiarKeepsSoundValidatorsFromBackingEachOthersDoubts`.
