# Two healthy copies of a worker voided each other's slow votes

An independent tester, a model, ran two copies with one quick call a second and one of 3 s. The baton changed hands at every quick call, and the slow one stalled.

When both copies' votes land in one block, the challenger's wins. The loser counted one loss, which is usual after a restart, and challenged again at once.

Losing a held baton now makes a stream wary. Standing by until the baton is quiet was the first idea, and is not enough, since a holder at work on a slow call is quiet.
So a wary stream offers only each pair's first call, and only once that has waited for the blocks that a vote takes. A live holder has begun on it sooner, and its
verdict bars the challenger. No rule of the ledger changes.

It costs a standby about that many blocks more to take over, and one more round trip to reach full pace. A copy that has just started may still take the baton once.

`TestASecondCopyLeavesTheBatonToOneThatIsAtWorkOnASlowCallW2` and `TestAStreamThatLosesAHeldBatonStandsByW2` show it.
