# A stream spins on a call that awaits its document

A developer, a model, found it by reading. A new stream lists the pairs that wait, and that list counts calls whose documents have not come. A read leaves those out. So the stream asked its node again at once, until the document came.

Such a pair is now read once a block. `TestAListedCallThatAwaitsItsDocumentIsReadOnceABlock` in `internal/gateway/offer` shows it.
