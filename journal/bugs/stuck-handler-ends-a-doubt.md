# A handler that hung ended a cold start's doubt

A tester, a model, put a ledger back with its bucket while its one witness was down, and then had a call hang a native handler. The nodes started afresh, denied an executed call, withdrew its key and gave its index again.

**Cause.** Such a start waits for no member. It got that by naming them all as absent, as `ferry proceed` does, so none was left to doubt.

**Fix.** A member can now be spared the wait and stay a witness. A doubt ends only by an answer or by the operator's word. A search for other ways to end one found two, by reading:

- A start with no fence dropped the note, as when a ledger under rules 7 leaves its bucket. The note now counts at any start.
- A node that took up its siblings' doubt noted it only with its first finding, up to 3 s later. Two that were killed in that time could restart with none, and pass for having heard everybody. It now notes the doubt before it answers.

**Cost.** One synced write when a warm start finds a sibling in doubt.

**Tests.** `TestADoubtOutlastsAHandlerThatHangs` and `TestOnlyAnAnswerEndsADoubt`. No test kills a node within those 3 s.
