# A new operator's trial

A model that had never seen Ferry ran three members from the manual alone, and then read the code of the front, the proxy, inner addresses, kits, logins and the signer.
It used real processes on four cores of a crowded machine, so the times below are only rough.

## The network

| Member | Ran as |
|---|---|
| `port` | Four CometBFT nodes, each from its kit under `ferry up`, with MinIO for its archive and its documents. |
| `bank` | The same, from the image's own files as user 65532, behind tinyproxy with a password and two fronts. Its admin, record and validator keys were in SoftHSM, with a signer for each node. Its app had a service account's token from a real Kubernetes API server. |
| `customs` | A simulated ledger on 0.6.0. |

One caller on each of the first two sent a call with a document to a module on the other, again and again, and resent it under its key until it had an answer. The module counted its runs and the documents.
**The 284 calls one way and the 285 the other got each number once, in order, with their document.** The bank's counts of sends, callbacks and rollbacks agreed at the end. That load is light, with one call open each way.

| While they called | What happened |
|---|---|
| All the bank's nodes and signers were killed. | They went on with no command. |
| The proxy and both fronts were killed. | The same. |
| The issuer got a new key, and the app a new token in its file. | No call failed, and the former token was refused. |
| One signer was paused, and then two. | `doctor` named each. The ledger waited at two, and went on a second after they woke. |
| A validator's key and the admin's were replaced in their tokens. | No call failed. |
| A copy of a node ran through another signer, and then through the same. | The first did not start. The second and the real node kept taking each other's place at the front and among their siblings, while calls went on. |
| The bank lost every disk, with its signers' state. | Two restores and four `adopt`s brought it back, with its module and its erasures. |
| The bank lost one node's disk, and then another node. | Calls went on. |
| The port lost every disk. | Its first kits and two restores brought it back. |
| The bank lost two validators for good. | The reseat worked as written, with the HSM, the fronts and the peer on 0.6.0. |
| The port's history was vouched for. | It stayed down the first time, as told below. |

The port then went for good, with a call and its document open. The settlement rolled that back once, and a restore of the port was refused. The bank was restored once more, with its signers' state kept.

Deals with the peer on 0.6.0 committed, with a document on the other leg. One for that peer itself was not saved. A cancelled call's document could be erased only after the cancel.
After the erasures, a search of the bank's disks, the archives and its bucket with versions found the bytes only in the uploads of three attempts that were never saved, and an earlier proof still matched the file.
A token that may only read could neither upload nor erase over plain HTTP, with a certificate as its login.

In a fresh clone the README's commands passed. `go test ./...` took 11 minutes, on four cores that it shared with other tests. The demo ran from the Debian package's files, and from a clone of a `file://` URL, outside either.

## What was wrong

Nothing lost a call, and the first of these was the only wrong answer. Each has a test that failed before its fix.

| What happened | Now |
|---|---|
| `call --attach` looks its key up, uploads, and sends. If an earlier attempt was saved in between, the same file had another ID, and the command said that the call was not saved and advised a new key. **That would have paid twice.** Three of four runs at once said so. | After such a conflict it compares the files with the saved call's, and sends again. |
| The upload of a call that was not saved could not be erased, since nothing printed its ID. A search found three such copies. | The error has the IDs. |
| The image's user could write to none of its directories, so only the chart could run it. | It owns its two, and `/tmp` is open to it. |
| `ferry kit` made a missing directory. A kit for a disk that was not mounted would stay on the machine. | It refuses. |
| A kit listed an HSM's keys as if it had them. | It names those of which it has only the public half. |
| `restore` asked for more machines when enough had the data. | It counts the machine that began the generation. |
| A ledger stayed down after a vouch with the true data on one node of four. Neither the page nor the command said that two need it. | Both say so. |
| On an empty node, `vouch` said that a fenced ledger had no fence. | It goes by the gates in the archive. |
| In a reseat, a node that kept its seat ended, and said to stop all the ledger's nodes for good. It went by the network file with which it had started. | It reads the present file, and says to start it again. It still ends if a member tells it of the order before it has read the archive's stop, which is safe. |
| Without `archive.json`, `restore` pointed to the admin's network file, which withholds the place too. | It points to any node's kit. |

The recovery page was silent on signers. A restore after the loss of their state needs `adopt`, and **a rehearsal that adopted a key in the real token would take it from the real validator**.
The page on documents promised the same ID for the same key and file, which holds only once the call is saved. A test's wait for its processes to start had no limit.

## Left as it is

- A gateway starts although its bucket for documents does not exist. It logs errors and refuses uploads with the reason, but `doctor` finds nothing. To refuse the start would also stop the calls that have no document. It is a [known issue](../docs/known-issues.md).
- While a third of the signers hang, `doctor` also reports `few copies`, with advice about the archive.
- A run of `--attach` that finds its call saved only after its upload leaves that copy to the sweep, a day later.
- `vouch` does not say that the archive has later blocks than its data. I stopped the nodes in turn and vouched for the first, which was 11 blocks behind. A second vouch, on the right data, mended that.
- A restore of a ledger that has been settled with first advises `--without` or `--accept-loss`. With those it gives the real reason.
- Neither of two nodes with one key says that the other exists.

`ferry proof --from` was suspected of failing on an idle ledger's last block. It worked from the archive, before and after a kill, and from a node's data.

## What reading did not break

A node's proof to its front signs the handshake and needs the front's own protocol name, so no other connection of that node can be replayed as one. No error of the proxy's repeats its password.
A login's cache goes with the issuer's keys and the authorities' file. The signer reads the key's label before every signature, so an adoption takes effect at once.

No container engine, real HSM, hosted issuer or systemd unit was tried, nor a faulty validator, nor a token that expires during a call.
