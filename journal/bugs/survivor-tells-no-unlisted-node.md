# A survivor shows no settlement to a node that its record lacks

A developer, a model, found it by reading. A ledger added a node while its peer was down, and was then settled with. The peer showed the settlement to an old node's key, and refused the new node's.

A settlement has calls and results, so `answerStranger` shows only orders to a key that no record lists.

It is open. A fix needs a signed word of the settlement that has no calls in it. No run has shown such a node executing a call.

`TestANodeThatJoinedWhileTheSurvivorWasAwayHearsOfTheSettlement` shows it on a running survivor, as an expected failure.
