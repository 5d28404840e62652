# The "new network file" lacked the new gateway

A tester, a model, replaced a leaked gateway, and gave an app the network file as the command said. The app could not reach the new gateway, and still trusted the old key.

**Cause.** A member with a record keeps its gateways in `network.records/`, and the file does not change. The advice and the manual named only the file, and `gateway remove` gave none.

**Fix.** Both commands name what has changed. Rewriting the file too was not chosen: it stands for the member's first record and its genesis, and every other admin's copy would still be old.

**Cost.** None.

**Test.** `TestAnAppThatGetsWhatTheCommandsNameFollowsAChangeOfGateways`.
