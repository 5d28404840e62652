# A call's documents were judged on its arrival, and the rest at its turn

Models found both halves in plain use. A call that arrived just before its caller was allowed failed with `no_attachments`. One whose contract stopped reading attachments while it waited was executed.

**Cause.** `whyUnwanted` ran once, on arrival, and its answer was stored as the verdict.

**Fix.** On arrival it only decides whether to fetch yet. The verdict is reached at the call's turn.

**Cost.** A worker is offered nothing behind a call whose documents are not admitted, until that call's turn.

**Test.** `TestA3ACallsDocumentsAreJudgedAtItsTurn` and `TestA3AContractThatNoLongerReadsAttachmentsGetsNone`.
