# Signers: keys in a PKCS#11 token

## The problem

Every key was a file, which a bank does not accept for the keys that speak for it. A token can fail, hang or be slow, where signing was a
function that could not. And two nodes can reach one token, while each node's record of what it has signed is on its own disk.

## The interface, and the program

It is the standard library's `crypto.Signer`. A private key is one already, and TLS takes it, which admins need. The context and the place of a signature go in its options.
An outside key keeps its usual file, with the public half alone. So backups, `.next` files, Secrets and every test of whether a key is here stay as they were.

PKCS#11 needs cgo, and a vendor's module can crash or hang its process. So it is in `ferry-signer`, behind a Unix socket. The node checks each signature that it gets.
There are two variables for sockets, because with one, `member init` would have put the admin's key within reach of every node.

## While a signer fails

| Option | Result |
|---|---|
| Give CometBFT an error | It skips the vote. If every signer fails at once, nothing would ever make those votes. Not built. |
| Stop the machine, and follow as a spare | A vote that is recorded and not signed may not come again in the replay. Not built. |
| Wait inside the vote, off the driver (chosen) | The ledger goes on exactly where it stood. The node takes decisions from peers meanwhile. |

The node also reports that it is not signing, so peers pass over its turn and `doctor` names it. A machine can still be stopped while it waits, so each new one repeats the last recorded votes.
A proof of possession is made once and kept, since gateways and relays need it even while the signer is down. A starting node waits for its signer, because only a start signs the blocks that a crash left unattested.

Two things were found late. A hung signer made `doctor` report a slow archive, since a block's copy is signed too. And reading the queue of copies showed that it would retry for ever under a retired key:
a file's key had lived on in memory, where a token's is destroyed.

## Signing twice

| Where the record is | Why, or why not |
|---|---|
| On each node, as before | It does not see a second node. |
| In the token, as an object for each signature | It would be complete. But PKCS#11 cannot compare and swap, so it takes a write, a search and a deletion in the token for each of some 20 signatures a second. Not built. |
| In the signer (chosen) | One synced transaction for each. It does not see a second signer, so a key's label names the one signer that may use it. |

Two signers could take a free key at once, and waiting to read the label back would rest on a clock. The labels of a key's two objects are used as Lamport's splitter instead.
A test runs 3,000 orders of three signers' steps. Both may lose, and `adopt` then settles it. A copy of a signer's own state passes for it, which the manual says.

An attestation's bytes do not name its generation, and a recovery signs heights again. So the node names the series, and the guard holds against mistakes, not against a node that lies.
It allows any place that contradicts nothing within 256 heights, since a node that has lost its last attestations must sign them again.

## What it costs

A lone call from four validators with off-site blocks to a simulated ledger, in milliseconds. Each figure is the median of 15 `ferry call`s, with the command's own start. The delay was a sleep in the signer.

| | Key in a file | SoftHSM | +5 ms | +30 ms | +120 ms |
|---|---|---|---|---|---|
| A new network's first 15 calls | 317, 340, 312 | 297, 288, 343 | 301, 324, 150 | 419, 446, 428 | 2,074, 2,008, 2,108 |
| Its next 15, in three other runs | 78, 83, 77 | | 161, 154, 151 | | |

They ran on four shared cores of a machine whose load was 60 to 100. Why a network's first calls are slower with either kind of key was not traced. With one of the four signers paused, the next 15 took 110, 133 and 97.

Four of the 135 calls at +5 ms took 1.1 to 6.9 s, as did one with a paused signer, and none with files. No signature had taken a second. A further 140 calls at a lower load had no such case. When some came again, the
load had just leapt to 150, and consensus and the copies were slow alike. So the machine is the likely cause, which is not proved.

One of four signers that started at once on one SoftHSM token did not find it, and exited. SoftHSM seems to hide a token while another process logs in, so a signer now tries for a second or two before it gives up.

No real HSM was tried. Modules that cannot change a label, or have no Ed25519, will not do.
