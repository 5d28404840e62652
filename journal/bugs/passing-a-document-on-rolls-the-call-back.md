# Passing on a result's document rolled the call back

A model's agent attached a result's document as soon as it had the outcome. Each of 20 votes failed its call with `no_document`, and each new call was refused for good.

**Cause.** The ledger took a gateway's word that the store lacked a document as final, though it had a want for it.

**Fix.** A call or a completion is refused with a time to retry while the document is wanted, and for a minute after, since the gateway may have looked just before. A vote notes that it was ahead, and waits at its turn with no stall limit.

**Cost.** Such a vote holds its pair until the document comes or the call expires.

**Test.** `TestA2ADocumentOnItsWayCanBePassedOn`.
