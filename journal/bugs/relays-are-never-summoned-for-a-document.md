# Sound relays were never summoned for a document

**Found by** an independent tester, a model.

**How it showed.** The relays on duty ran out of file descriptors, or ran 0.6.0. Plain calls went on, and a call with ten bytes attached expired beside two idle relays.

**Cause.** Only a relay with a link to a ledger stands for its documents, and a node summoned relays only for receipts that were overdue.

**Fix.** A node whose gateways' fetches from a peer keep failing summons relays in the same waves, from the same ration. A summoned relay holds its link while it has errands. The summons is the old one, so relays of 0.7.0 heed it. See [documents-paths](../documents-paths.md).

**Cost.** A peer whose documents fail or drag for a reason of its own has all of the ledger's relays keep a link to it meanwhile, as a peer that is away does.

**Tests.** `TestR16ASoundRelayIsSummonedForADocument` and `TestR16RelaysAreSummonedWhileADocumentDoesNotCome`.
