# A reseat by an admin that had missed a rotation never started

An independent tester, a model, had one admin rotate a key, and another write an order to reseat. Every command succeeded, but the validator that was not restored never joined, and the gateway stayed down.

**Cause.** A node or gateway takes the network file's last set only if the file also lists the set that it knows. The second admin's file lacked the rotation.

**Fix.** `admin reseat` lists the set that its order replaces, before the new one. To let any reseat in the file win over a stored anchor was no fix, since the anchor may be the later of the two.

**Test.** `TestAnAdminThatMissedARotationReseatsItsLedger`.
