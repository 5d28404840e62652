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

An outcome has no room for a new field, since a gateway of the fourth release serves under rules 5 and refuses an unknown flag. But a call has either
a parent or a token, proofs already conceal the parent, and that gateway finds no parent in bytes that it cannot decode. So the name goes there, after a mark that
no parent starts with. A proof also stops showing whether its call had a parent. The price is a hash and a copy for each outcome. If that older gateway is asked for a proof
with the parent of an app's call, it reveals the name to the app, and the proof does not verify.

The log is in the state and not in notices, whose text validators do not agree on, and which only a scan of all history would find.
