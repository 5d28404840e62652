# A peer that had suspended a member never answered its new nodes

A tester, a model, replaced a suspended member's only node, and booted it. Every member was up, and no unknown key could be looked up.

**Cause.** A ledger takes no record from a peer that it has suspended, so the new node was a stranger there. A stranger's record was read only to show it a settlement.

**Fix.** A node that is refused asks again with its member's record. If that is later and lists it, it gets the usual answer. A peer on 0.7.0 still refuses, and `ferry proceed` ends that wait.

**Test.** `TestAPeerThatTakesNoRecordStillAnswersAnAddedNode`.
