# A trial of documents

A model that wrote none of [documents](documents.md) listed what the manual promises, read the code behind each promise, and tried it on real processes, on four cores of a crowded machine.

## What was wrong

Each has a test that failed before its fix.

| Promise | What happened | Now |
|---|---|---|
| An acknowledged document is kept | An upload was repeated under its name, and cut. A day later the sweep saw only that attempt's mark, and destroyed the document. | The store notes for good which document a name has given, and the sweep asks the ledger about that one. |
| The same | Two contents under one name got two IDs and one folder, so to erase or sweep either would destroy both. | The second is refused, before a part of it is stored. |
| Old processes keep working | One call with a document enrolled its callee, though nothing arrived. The ledger then refused all of that service's calls and votes from gateways of the sixth release, for good. | A service is enrolled only when one of its own gateways stores a document. |
| Erasure gives room | A full store refused the tombstone, which came first, so nothing could be erased. MinIO at its quota refuses even an empty object. | The content goes first then. The answer is 507 until the bucket has noticed the room. |
| Erasure survives a restore | A backup that was copied over the store left the newer bookmark in place, and the bytes stayed. | Each gateway goes through the whole log when it starts, and daily. That costs one listing for each erasure. |
| A result's document can be read | The Go client took a lagging gateway's 404 as final. | It makes sure that the gateway has the last block that it heard of, as for other reads. |
| Bad input gets a clear error | A `PUT` with `Content-Range`, which `curl -C` sends, stored the file's tail as the whole. A malformed `name` or `sha256` was dropped unseen. A download that could not begin got 200 and no body. | Each is refused with its reason. |

One is open, and a [known issue](../docs/known-issues.md): the sweep of a transfer that never finished bars that ID from the service. To drop the parts without an entry in the ledger would let a sweeper that
was paused destroy a later, whole copy. A fix needs a folder for each attempt.

## What held

- **Faults under load.** `TestDocumentsKeepTheirPromisesWhileProcessesFailUnderLoad` has eight apps send plain and long calls, deals, cancels, brief timeouts, and calls that race with an erasure, to a worker on CometBFT.
  It kills and then pauses the relay, each gateway and two nodes of each ledger. The worker reads each document as it is offered. Both ends' verdicts and copies are compared, all is erased, and every file of the network is searched.
  The first whole run had 300 calls. Of 44 races, the erasure won 27, and each of those calls was refused.
- A transfer of 150 MiB was cancelled, and then expired, while both receiving gateways were paused. An erasure left only its tombstone, though one of them woke after it.
- After 20 MiB of a marked text had crossed, the relay's memory had neither the mark, the name nor the ID. The same search found them in a gateway.
- A WebAssembly contract saw IDs and sizes, passed a document on to a third ledger, returned it with its result, and could not attach an ID that it lacked.
- The sixth release's webhook connector was offered no call with a document, and went on with the next. A ledger under rules 6 refused uploads, and took a waiting call once it was upgraded.
- 1 GiB arrived whole, at 149 MB/s, and no process grew by over 97 MiB. One byte more, with no length announced, was refused and left nothing. A gRPC upload whose client left stored no document.
- Names with slashes, control characters or Chinese stayed text. Bad ranges got 416, but `bytes=-0` gets an empty 206 from Go's library.
- An erasure at once left no version in a MinIO bucket with versions. MinIO's own trash on its disk had the bytes for five more minutes, and then nothing had.

## Not tried, or only read

The scenario `documents` was not run again. The connectors, restores and an old peer and relay were tried only by their existing tests.

- If a bucket's operator deletes an upload's `head` in the ordinary way, a later erasure cannot find that upload's parts.
- A document that is sent again is checked against the receiver's stored parts by their sizes alone, so that mends no damage.
- A gateway remembers the sizes of recent documents, and vouches for one that its store has since lost. That call waits, and is rolled back.
