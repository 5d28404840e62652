# Pairs passed from one dead copy to the next

An independent tester, a model, killed a gateway with 24 shared copies, while two ran elsewhere. Later calls took 9 to 13 s.

A dead copy's lots went to other dead copies, and each was summoned only when a waiting pair reached it.

Once one summons has no answer, the gateway now [summons all the others](../dead-copies.md). The first call then took 2.2 s, and the next three 0.6 s, in one run. The cost is a sign in each block from an idle copy, while a pair waits at another gateway.

`TestOneRollCallFindsALiveCopyHoweverManyAreDeadW5` in `internal/gateway/offer` fails without the fix, and `spec/roll.pml` models it.
