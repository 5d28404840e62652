# A line hid the ledger's answer

An independent tester, a model, found that a call to a peer that is down and suspended waited its whole timeout, and was told to retry. So was a conflict, a withdrawn key and a call of an unknown service. That a resend of a saved call waited too was a known issue. 0.7.0 answered all at once, so [waiting unsaved](../waiting-unsaved.md) caused it: only the ledger knows these answers, and a call in line never reached it.

Two fixes were weighed. Sending the call with an `after` that no call has would get the ledger's exact verdict under any rules, but puts each waiting payload in a block, in the very floods that lines are for. So the gateway reads instead: the routes once a second, and each key once. A call that needs no room then goes to the ledger, which still gives the answer. A wrong guess saves a call early, and breaks nothing.

A gateway does not read its peers' records, so a call to one that is both retiring and down still waits for room before it hears `CLOSED`. My first fix read suspensions there too, and its test passed only by the one call a second that goes to a silent peer.

It costs one look-up for each call that stands for over a second, at most 1,920 a second, and such an answer takes one to two seconds. `TestOnlyACallThatTheLedgerWouldSaveWaitsForADeadPeerP5` shows it on real processes.
