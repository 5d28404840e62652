# One dead connection stopped a copy's pairs

An independent tester, a model, silenced the connection that polls the outbox. Half of the rows never left, and nothing showed it. Only the heartbeat
had a time limit, and it kept the pairs from the other copy.

Any statement that has no answer in 35 s now makes the copy begin again. The server allows one 30 s, and a silent connection gives no event to wait
for.
`TestAConnectorWorksThroughAPoolAndLeavesAConnectionThatGoesDead` shows it.
