# An error inside a 200 passed for an empty listing

A tester, a model, found it on running programs, with a proxy that failed one listing as S3 may. `restore` exited 0 and the old site went on to confirm a call. `settlement sign` rolled back a call that the ledger then executed.

**Cause.** The S3 library decodes any XML as a page, so `<Error>` read as a last page with no objects. The stop then changed no gate. Nobody looked at what the gates held afterwards.

**Fix.** There are two, and either would have saved those calls.

- The transport that every bucket's client shares, the documents' too, looks at the root element of each page. Anything but a listing's becomes a failure, and the library asks again. The library already refuses a page that breaks off.
- A recovery reads the gates back, and counts a stop only if a quorum's show it. That also catches a store that acknowledges a write and loses it.

A read of an object needs nothing more: the library refuses an answer with no date, and a gate also needs its ETag.

**Cost.** None that can be measured. The gates were read back before, and the result was dropped.

**Tests.** `TestOnlyAWholePageCountsAsAListing` and `TestAStopThatIsNotReadBackIsNoStop`.
