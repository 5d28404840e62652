# Endorsements, and fingerprints that last

## The problem

The 301st member needed a command from 300 admins, each with a fingerprint that went stale if the newcomer so much as added a relay. Nobody could see which of them had yet to run it.

## Where an endorsement lives

Only the last was built. The others fell to arguments.

| Option | Why not |
|---|---|
| A new transaction with K signatures | Someone must gather them, and bring it to a ledger that was down. A signature cannot be withdrawn without a second mechanism. |
| A message on the route | It wakes a route to every member, and needs a feature that the fourth release lacks. |
| A digest in the endorser's record, with the newcomer's record offered apart | A first record has no signature, so it is no transaction. Mempools and relays would have to carry records of members that a ledger does not know, and judge expiry with no block time. |
| **The newcomer's whole record, in the endorser's** | Chosen. |

Records already reach every ledger, in order, with a limit on their rate. So withdrawal is the next record, and admission is one step of the block that takes a record. No transaction, mempool or relay
changed. The price is room: a newcomer's record of 2.5 kB takes 3.6 kB, so an endorser can have about 17 such at once.

The fourth release must go on taking an endorser's records, and its decoder allows no further field. So the endorsements are the last line of the description, which is a comment to it. A TOML field
would have had the broker parse TOML inside a block.

Admitting a member takes 2K commands in all, where it took one at every member.

## What counts

- **Expiry.** An endorsement names validators. With no end, a ledger that chose its endorsers a year later would trust keys that were retired long ago. A week is half the trusting period.
- **A member that was removed before.** No list of refusals was needed. A peer is never removed, and a dropped record leaves its relays' names, so admitting only unknown names covers both.
- **Resuming or thawing an endorser admits nobody by itself.** The ledger took no records from a suspended one, so it may not have heard of a withdrawal.
- **One endorser cannot choose the record.** A signed record counts under the key on which K agree. An unsigned one needs K identical copies.

This widens what record keys can do: K of them can add a peer. Signing with the admin key would not help, since the manual keeps the two keys together, and peers do not follow `admin rekey`.

## Fingerprints

A fingerprint covered the whole record. It now covers the name, the record key, the trust root and the digest of the unsigned first record, which every later record repeats. Signing the first record would have
needed a field in every network file. The earlier kind is still taken and shown, since the fourth release knows no other.

Leaving the root out was the first idea. A stolen record key would then choose the root. So a rotation does change the fingerprint, but `member approve` takes the one from `member join` for 14 days, if the
newcomer's nodes prove each handover since. Only a CometBFT ledger's nodes prove those.

A stable fingerprint cannot show that a record is the latest. That is harmless for another member's, which relays correct. A member's own new machine would take removed nodes for its siblings, so `member fetch` takes only the exact kind.

## Not done

A rotation between a newcomer's joining and its admission still needs `peer trust` or `peer reseal`. [Sending rotations late](unused-routes.md) would have ended that, and was found unsafe.
