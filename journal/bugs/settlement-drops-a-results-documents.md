# A settlement dropped a result's documents

Two models found it on real processes. The gone ledger's verdict had a result with a document. The agreed outcome was `executed` with none, and no command or file said so.

**Cause.** `SettledCall.heed` took only the verdict's body, and an agreed outcome had no field for more.

**Fix.** The file and the signed change name the documents, the outcome has them, and `verify --settlement` compares them. The commands say that they must be passed on by hand.

**Cost.** A survivor under rules 7 must upgrade before it can apply a file that has any. Giving it outcomes without them, and a warning, would have kept the wrong answer.

**Test.** `TestASettlementKeepsAResultsDocuments` and `TestR29AnAgreedOutcomeNamesItsResultsDocuments`.
