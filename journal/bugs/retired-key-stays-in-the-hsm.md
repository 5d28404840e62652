# A retired key stayed in the HSM, and was reported as deleted

A tester, a model, rotated while a node was down. That node's key stayed in the token and still signed, and `doctor` was clean.

**Cause.** The admin's signer answered that another held the key, which passed for success. The command then deleted the file by which the node would have destroyed it. A signer that had lost its login also said that it lacked every key, until it was restarted.

**Fix.** A key's file goes only when the key is destroyed, or when the node's own signer lacks it. A signer says that it lacks a key only in a new session.

**Cost.** `rotate` names as left the keys whose nodes have yet to destroy them. A request for a key that the token lacks takes a login.

**Tests.** `TestARetiredKeyIsReportedAsDeletedOnlyOnceItsTokenLacksIt` and `TestASignerFindsItsKeysAgainAfterItsTokensOutage`.
