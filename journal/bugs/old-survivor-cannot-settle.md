# A survivor on 0.7.0 could not settle with a ledger under rules 8

A tester, a model, lost a ledger whose last result had a document. The survivor's 0.7.0 could not read the signed file. The changelog said to sign with 0.7.0, which took the sharded archive for damaged and led towards `--roll-back-rest` for an executed call.

**Cause.** [The file always names such documents](settlement-drops-a-results-documents.md), and only this release reads the archive.

**Fix.** `sign --omit-documents` makes the file that 0.7.0 would have, and lists what it lacks. `sign` names the flag whenever the file has documents.

| Not built | Why |
|---|---|
| Omit them if the copy shows the survivor under rules 7 | It may have upgraded since, and its apps would then get outcomes with no documents, on nobody's word. |
| The draft says that it takes them | A gone member's 0.7.0 refuses a field that it does not know. |

**Cost.** One flag. The outcomes lack those documents, as under 0.7.0.

**Test.** `TestASettlementKeepsAResultsDocuments`, and the tester's script with that flag.
