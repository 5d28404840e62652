# A proof lacked the salt of a result's document that was on its way

**Found by** an independent tester, a model.

**How it showed.** A user got the proof first, as the manual says, and then erased the document. The proof could not prove the file.

**Cause.** The gateway passed over a document that had yet to come.

**Fix.** Such a proof is refused with a time to retry, and the Go client waits. If the document never comes, its service must erase it to get the proof.

**Test.** `TestAProofWaitsForTheSaltOfAResultsDocument`.
