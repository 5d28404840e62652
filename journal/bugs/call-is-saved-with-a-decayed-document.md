# The first call with a document that had decayed was saved

**Found by** the developer, a model, who made the gateway [look for every part](call-is-saved-with-a-lost-document.md).

**How it showed.** A part with other bytes, and the same size and time, passed. Its call was saved, and held up its pair until it expired.

**Cause.** A gateway read only the parts that were younger than their head.

**Fix.** It also reads those that are over ten minutes old, unless it has done so in the last ten. Calls are refused with a time to retry meanwhile, and stay with their gateway. A vote is kept for up to two minutes.

**Cost.** A call with an old document waits until all of it has been read, once in ten minutes at each gateway. A store whose clock is far behind has new documents read too.

**Left.** Decay within those ten minutes is found only when the part is lent, as is decay after the call was saved. Reading for every call was not built. It would read each upload back at once, and other calls on a stream wait up to 250 ms behind a look-up.

**Tests.** `TestA2NoCallIsSavedWithAPartThatHasDecayed` and `TestA2AnOldDocumentIsReadOnceForManyCallsWhichWaitForThat`.
