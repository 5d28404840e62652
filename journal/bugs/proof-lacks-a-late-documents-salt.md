# A proof lacked the salt of a result's document that was on its way

**Found by** an independent tester, a model.

**How it showed.** A user got the proof first, as the manual says, and then erased the document. The proof could not prove the file.

**Cause.** The gateway passed over a document that had yet to come.

**Fix.** The first fix refused such a proof until the document had come. Another tester showed why that is wrong: a callee that is down, or withholds the document, would withhold the proof of its own result.
That tester also found that the gateway waited five seconds for each such document, in one of the token's turns at the history, and so gave no proof for seven or more. Now the gateway waits five seconds for all of them together, outside that turn, and lists those that still lack a salt.
The Go client returns the proof with an error, and `ferry proof` writes it and fails. So a program that gets the proof first and then erases stops in time.

**Test.** `TestAProofIsGivenWhileItsDocumentIsOnItsWayAndSaysWhatItLacks`.
