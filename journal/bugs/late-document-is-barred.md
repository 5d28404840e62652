# A document that came as its call ended was uncharged, and later barred

An independent tester, a model, let calls expire just after their documents had been fetched. Each stayed whole in the store, in no quota, so five calls put 5 MiB under a quota of one. A day later the sweep erased it, and no call could bring that ID again.

**Cause.** A gateway seals a folder by its final view, and its word reaches the ledger later. Only an erasure can destroy a sealed folder, and an erasure is for good.

| Option | Judgement |
|---|---|
| Seal nothing near the deadline | A cancel has no warning, and a short timeout could never be met. |
| Ask the ledger before the seal | Every document would wait for one more block. |
| Destroy the folder, and bar nothing | A paused gateway could destroy what a later call, or an app that attaches the ID, has come to rely on. Gateways of 0.7.0 heed no record that would prevent it. |
| **Tell the ledger, which holds it as if it had come in time** | Chosen, under rules 8. It destroys nothing. |

**Fix.** The gateway whose word comes too late says `Strayed`, with the sender and the size. The folder's mark has the sender too, so the sweep says it if that gateway has ended. A later call with the document needs no room.

**Cost.** No verdict names it. A service that erases by its verdicts and has no period keeps it, unless the caller sends it again. A peer can pass its quota by what was admitted before the word came. A gateway that ended between the seal and the head was [mended later](transfer-with-no-head-is-barred.md).

**Tests.** `TestA3ADocumentThatComesAsItsCallEndsIsChargedAndNotBarred` and `TestADocumentThatComesAsItsCallEndsIsNotBarred`.
