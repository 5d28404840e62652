# Named keys, approvals and the log

**The problem.** One key could do everything, staff on call needed it for `doctor`, and nothing recorded its use. In a trial a token was made, used for
a payment and removed, and nothing named it afterwards.

## Where approvals are collected

| Option | For | Against |
|---|---|---|
| Signatures gathered in a file, and sent as one transaction | Keys can stay offline. | Most commands are several steps with files between them: `rotate` makes keys, sends a change and then edits the network file. Each would need cutting in two, and the file needs its own guard against replay. |
| A threshold signature | The ledger does not change. | The log could not name the signers, and replacing one share needs a ceremony. |
| **The ledger collects them** | It is one hook in the broker and one in the client, so every verb has it, and so will each new one. | Each signer must reach the ledger. A stuck ledger collects nothing. |

An approval carries the whole change, and the proposal's number beside it. A bare number was the first design. It would have passed by `MayAccept`, which
keeps an upgrade out of blocks until a quorum can run it. The number makes a late approval fail, where it would otherwise propose the change again.

Three other paths let one key act, and were found by searching for uses of the admin's key. An admin's batch could send calls as any service, which is now
refused while approvals are required. An order to skip a handler is given to a stuck ledger, so each admin signs a copy, and the block counts the copies.
`ferry proceed` falls back on the node's own key.

The first key cannot be removed, because `Registry.Admin` would then be zero, and the zero point is an Ed25519 key of small order under which anyone can sign.

A third role, for routine changes, was left out. Nearly every change can move trust: raising a term names the peer's root, and a caller's list decides who may draw money.

## Where the token's name goes

An outcome is a leaf of a proof, so a name in it would reach whoever is shown the proof. The first design put the name where a handler's call has its parent, which proofs
already conceal behind a salted hash. It needed no new format. But two hashes and a copy for each outcome took 1.9% of a node's CPU in the profile of `one-pair-replicated`, and 1.7% in
`consortium-small`, which was nearly all of the 2% that this work was allowed.

So an open call's record still has the name in that place, and the block that settles it has one notice, which lists the positions at which the name changes. Validators agree on it
by the digest of the events, and no proof has it. Each reader of outcomes that shows tokens must now read the notices too.

The log is in the state and not in notices, whose text validators do not agree on, and which only a scan of all history would find.
