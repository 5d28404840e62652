# The list of a peer's open calls named another peer's leg

An independent tester, a model, ran `ferry admin peer calls port bank` while bank was down with a deal's second leg. It listed index 4 to `customs/echo`, where the open call was index 2 to `bank/echo`.

A look-up of any leg gives the deal's record, which has the first leg's pair and index.

The command now keeps the pair and index that it asked for, at no cost.

`TestADealIsListedByItsLegAtThePeer` in `internal/ops/cli` fails without the fix.
