# A call was saved with a document that the store had lost

**Found by** an independent tester, a model.

**How it showed.** After the store was put back, a gateway that answered 404 for a document saved a call with it. That call held up its pair until its deadline.

**Cause.** The gateway vouched from a cache of sizes, and otherwise from the head alone.

**Fix.** There is no cache. The gateway reads the head, lists the parts, and checks any that was written after the head. Only an answer that came too late for its call is kept, for five seconds. A call with documents now waits for two round trips to the store. Damage that changes neither a part's size nor its time is found only when the part is read. That call is rolled back, and a note in the store has later ones refused.

**Test.** `TestA2NoCallIsSavedWithADocumentThatTheStoreHasLostOrDamaged` and `TestA3DamagedBytesAreNeverServedOrTaken`.
