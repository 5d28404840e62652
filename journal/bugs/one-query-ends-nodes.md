# One query ended two nodes, and halted its ledger

An independent tester, a model, made one query whose handler overflowed its stack. A gateway needs two validators' answers and asked both at once, so two of four ended.

A client now gives an input to one node first, which the service's name chooses. The others get it once the handler has returned there. If that node dies, falls silent or says that the handler has not returned, the input is held back for a minute.
The gateway answers `BACKPRESSURE`, on which the Go client stays where it is, since another gateway would try another node. A node says "has not returned" after a second, and a stack takes longer than that to overflow, so that refusal is no answer.

My first version trusted a failure that was marked as remote to mean that the node had not begun. The transport marks a broken link so too, and the test with real processes lost a second node.

A query now takes three round trips to the nodes, and not one. An input that was on its way when its node died of something else waits until that node is back, or for the minute.

On a ledger with several nodes, a query that is endless or takes over a second gets `BACKPRESSURE` for that minute, with the node's words, where it used to be refused for good after a second. A client that retries waits that long.
A prompt final refusal needs either one node's word, which a liar could give of any query, or a second node's run. After one second a loop looks just like a stack that is about to overflow, so that run could end the second node.
A ledger with one node still refuses at once.

The one node still ends, which stays open: child processes were tried before, and broke sound programs. An app that takes the input to a second gateway, or sends a second fatal input, can end a second node.

`TestOneQueryDoesNotHaltALedger`, `TestAnInputThatMayEndANodeGoesToOneAtATime` and `TestALyingTasterDelaysOneInputOnce` show it.
