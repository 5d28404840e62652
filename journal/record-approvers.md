# Approvers in records

**The problem.** A ledger collects its admins' approvals, but peers take a record or a settlement on the record key alone. A test retired a member that required two admins, with neither's key.

## What a peer can check

| Design | Verdict |
|---|---|
| A proof that the member's own ledger has the record | A record is how peers find that ledger, and a settlement is signed when it is gone. |
| Ask the member's ledger first | The thief offers the record while that is out of reach. |
| **Each record names its approvers, and the next carries their signatures** | Chosen. |

The third had been put off, because an old program refuses a record with any byte more. But the description is free text, and endorsements already ride in a comment at its end. Approvers and consents are two comments at its start.
So there is one form, and a peer on 0.7.0 or under rules 7 takes it as before. It enforces the record that it holds from the block of its upgrade. A settlement's consents follow its other signatures, where 0.7.0 passes over them.

An admin's signature of a transaction is useless to a peer. So each signer adds a consent to the change, the log keeps it, and the proposer's command copies the consents into the record before the record key signs.

## When the admins change

A ledger keeps only each member's latest record, so a peer can miss any number of them. A record therefore carries the last eight sets, each signed by the one before. For three admins of whom two are needed, a set takes about 450 bytes.
Sixteen sets of sixteen admins would have taken 42 of a record's 64 KiB, hence eight.

| Option | Verdict |
|---|---|
| Publish after each change, as an ordinary record | It takes a second round of approvals, and the record key on each admin's machine. If two of three admins run `rekey` before anyone publishes, the keys that peers ask for no longer exist. |
| Refuse a change that leaves too few of the record's approvers | It could refuse the revocation of a stolen key, and the next record would need particular admins. |
| **The signers of the change also sign the handover, and the ledger keeps that** | Chosen. No order of changes locks the member out. |

The first draft stopped there, and peers would have gone by former admins until the next record. So a handover also names the digest of the record that changes nothing else, and that record needs no further approval.
Letting any record pass that only adds a handover was a wrong guess: a peer that had missed the record before it could not tell.

`key require` publishes first, while one admin is enough, and then sets the number. If it is cut short between the two, records need approvals and other changes do not yet, and a repeat finishes it.

## Lost keys

A record under a new record key needs no handover, since each peer approves it by hand. That is the way out of any state. If the ledger is gone and too few admins' keys are left, the survivor drops the record, and the record key is enough again.

## What is left

- A peer under rules 7 takes a record on the record key alone, since those rules never change. Its commands and relays on 0.8.0 do check.
- The survivor's command checks a settlement's consents, and its broker does not. A survivor's admins can drop the record anyway, and `verify` checks for third parties.
- A ledger still stops when a survivor has applied a settlement under its record key, with or without consents. A survivor on 0.7.0 may have applied a true one, and its routes are closed either way.
- A fingerprint does not cover the approvers, since it must outlast records. A thief who also answers at the address that came with it could show a new peer a record that names none.
