# Security holes that no fix of a bug closes

Each was looked at again for this release. These need a new feature, or cannot be closed at all.

## Retired keys mislead a reader that is cut off

A reader knows a set of validators, and hears only from a quorum of that set. In one world they are in office. In another they have handed over, kept their keys, and say nothing of it. The reader gets the same bytes in both.
So it must either believe them in both or in neither, and in neither it can never read. Only a second source, such as a public log of rotations, tells the two apart. What can be done is done: the trust ends after 14 days, and retired keys are destroyed.
The same holds for `verify --signatures-only`, whose purpose is to ask nobody. New keys at each restore would not help, since the abandoned history is signed by the old ones, which must still prove the blocks before it.

## A copy of a signer's state

A signer knows what it has signed from its state. A copy is the same bytes, so only something outside both can tell that the other has signed since. The token is the only such place.

| Option | Verdict |
|---|---|
| Write each step to the token | That is a write to its flash for each of about 15 signatures a block, and PKCS#11 has no compare-and-set, so two signers still race. |
| Change the ID in the key's label at each start, or each minute | It refuses an old copy, and not one that is newer than the last change. A crash between the label and the state would also take the key from its own signer. |
| After any start, sit out the heights that the label has reserved | It is safe, but a ledger whose signers all restart never signs again. |

After `adopt` the state is lost by definition. A node that lies counts among the faulty third. A warning that two nodes share a key would be a new report, and would stop neither.

## A relay brings back a key from before rules 4

The ledger then holds a key whose attester is unknown to it, and is offered one with a lower number under its present root. If the held key is the peer's newest, it should refuse. If a thief gave it behind a false rotation, it should accept.
Rules 3 stored the two cases as the same bytes, so no later rule is right in both. [Accepting](bugs/relay-talks-peer-back-to-retired-key.md) makes calls wait, and refusing lets a thief read them.

## What is not encrypted or checked

Revocation lists, TLS to a proxy, and encryption of kits, backups and stored documents each need settings or keys that do not exist, and someone to keep them. Removing a token or an authority now ends its requests at once, which is what a list would be for.
A transfer's key passes through both ledgers' state. Keeping it from their nodes needs a key for each gateway, and a way to share it among them.

A custom command cannot use an admin key in an HSM, since `node.Ledger.AdminKey` returns the private key itself. It is told so.
