# Under rules 2, a validator that was put back voted twice

It was a known limit, which an independent tester, a model, reproduced. Two validators were down, and then all four restarted, one from a snapshot. It
signed two prevotes in one round.

Under rules 2 a node voted at once if every other validator had reported and held no vote of its own. They had all forgotten.

The shortcut is gone under all rules: a node votes only in a [fresh round](../fresh-rounds.md). The third release leaves such rounds under any rules. A
start of all validators takes about a second more, and validators of the second release cannot help with it. `TestStanding` shows it, in the cases
where everyone has reported.

## The cost: a halt halfway through an upgrade

The audit's upgrade from the second release showed it. All four validators lost power while two ran each build, and the ledger made no block until a third was upgraded. This is open, and no fix was found.

The second release leaves round 0 only on precommits of that round from over two thirds, or on as many votes of a later round, which its own validators never reach. With two of them, one of the new
validators must therefore sign a precommit in round 0. Take two runs. In one, that validator had not precommitted when the power failed. In the other it had, nobody kept the vote, and its disk was put back by a moment.
All four disks are the same in both. So a rule that ends the first run's halt signs again in the second, where the lost vote may have been for the block or for nothing.

| Tried on paper | Fails because |
|---|---|
| Go by `last-signed`, which is synced under rules 2 | A snapshot brings back an old one. That is the double vote. |
| Ask the old validators what they had signed | They do not report it, and vote again at once, so an old vote looks like a new one. It would help only if they had not voted yet. |
| Have a peer store each vote before it is sent | Old validators store none. The one other new validator may be down, lie or go back too. |
| Always precommit nothing in round 0, so that a repeat is equal | Blocks are then decided in a later round, which has the same problem. |

It takes builds that each have a third of the validators or more. With fewer old ones the new leave the round together, and with fewer new ones the old decide alone. The third release passes rounds, so an upgrade from it has no such wait.
`TestALedgerHalfwayFromTheSecondReleaseOutlastsAPowerLoss` shows the halt with real processes, and that upgrading one more validator ends it.

Read and not seen: a validator of the second release reports no round, and counts as a witness that it has reached none. So while one runs, a validator that was put back could take round 2 for fresh although it had signed there.
