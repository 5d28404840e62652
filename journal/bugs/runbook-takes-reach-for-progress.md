# The runbook said that calls moved to a halted ledger

An independent tester, a model, halted a peer, and followed the runbook's first step for a partition. It said that calls move if `ferry_relay_ledger_up` is 1.

That gauge is documented as reach, and is right. A relay learns only that a node has taken its delivery, so its backlog is zero too.

The step now goes by settled calls and by what `doctor` says. Lowering the gauge for a halt would have made `FerryRelayCutOff` blame the relay.

`TestAHaltedPeerThatRelaysReachShowsAsAnUnansweredRoute` checks what the step says.
