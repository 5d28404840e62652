# A rehearsal erased the real ledger's documents

**Found by** an independent tester, a model.

**How it showed.** A rehearsal's gateway had the real store in its settings. A period ended in the rehearsal, and the only copy of a saved call's document was destroyed.

**Cause.** A store was known only by the ledger's name, and a gateway carried out any such ledger's log.

**Fix.** The store's mark names the network and the generation, which nodes now tell their gateways. A later recovery takes the mark over. A rehearsal, a history that was left and another network only read.

**Test.** `TestOnlyTheLedgerAndGenerationThatOwnAStoreChangeIt`, `TestAStoreWithNoMarkIsTheFirstGenerations` and `TestOnlyALaterRecoveryInheritsTheStoreOfDocuments`.
