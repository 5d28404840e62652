# An old call could not be looked up while nodes differed in what they held

An independent tester, a model, ran three validators of four beside spares that were off. Look-ups of some old calls were `UNAVAILABLE` for as long as that lasted, although listings had them. The third release did it too.

A gateway first asks without the archive, and asks again alone if enough nodes say that the block has left them. With spares that takes three, as an answer does. One node had the block and two did not, so it got neither.

That refusal now stands once as many nodes as are sure to be at work have given it or an answer, and no answer has enough. Taking it from any one node would have let a liar end all sharing of look-ups.
It costs a second request for such a look-up, and seldom for one whose nodes answered from different blocks.

`TestALookUpGoesToTheArchiveIfTooFewNodesHoldItsBlock` shows it, and I saw it fail without the fix.

## On a ledger that has halted

A second tester, a model, killed two nodes of four. One survivor had an archived block in its cache and the other did not, and three could never reply. I first blamed a wiped node's shorter history, but it took no wipe.

The refusal now also stands once as many have replied as an answer takes, and the rest have failed or had their patience. It costs a second request where a liar refuses while sound nodes are that slow.
The same test has both cases, and I saw them fail without the fix.

Where enough nodes hold the block, the test's client now has a minute's patience in place of 20 ms, since a holder that outlasts it is no longer awaited. A second reader, a model, added
a holder that answers after the refusal and within that patience. That case was seen to fail on a build that waits only 10 ms for it.
