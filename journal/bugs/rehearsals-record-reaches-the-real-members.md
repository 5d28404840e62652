# A rehearsal's record reached the real members

An independent tester, a model, replaced a node during a rehearsal. The command offered the new record to the real members, who took it. They looked for the ledger at the rehearsal's node from then on, and refused the real ledger's next record as too old.

**Cause.** The nodes kept away from other members, but the admin's command did not know that its ledger was a rehearsal's.

**Fix.** The command asks for the generation, and publishes nothing in a rehearsal's. Merely not offering the record would have left it on the machine, where a relay would pass it on.

**Cost.** A change of nodes, gateways or relays cannot be rehearsed.

**Test.** `TestARehearsalLeavesTheArchiveAndThePeersAlone`.
