# A proposer's new encryption key

## The problem

A block adopted whatever key its proposer named. One validator of four named a fresh key in each of its turns and left
requests for the secret unanswered. The others needed 7 s to give a key up as lost, and with 1 s blocks the next one came
after 4 s. So they never did, and no sound node could open a delivery, while blocks went on and every node looked healthy.

## Options

Only the last was built. The others were ruled out by reasoning.

| Option | |
|---|---|
| The broker ignores a key unless the last one is retired or old | It does not know who proposed, and cannot tell a lost key from a sound one. Any wait that hinders the faulty node hinders the repair too. It would also leave ledgers under rules 2 as they were. |
| Nodes announce only keys that they hold | The faulty node gives relays the announcement itself, and peers take the highest number. |
| Vote only for a key that the voter also wants | After a node leaves, the others hear of it one by one, and the last needs a key that nobody else wants. |
| Never vote without the secret | A ledger whose nodes cannot reach each other's ledger ports would make no first block. |
| **Vote with the secret in hand, and without it only in a late round, and only if the voter has no key to lose** | Chosen. A quorum of votes means that an honest node holds the secret. No block's result changes, so it holds under any rules. |

A round is late once more rounds have failed than there may be faulty proposers. Accepting an unseen key as soon as one is
wanted would not do: the faulty node decides how fast its refusals come, and so can have the key given up just before its turn.

A proposer that shares each secret could still change the key in every turn, and each change turns away what is in flight.
So a voter lets each proposer replace a sound key once a minute. One allowance for all proposers would have cost honest
nodes their turns in a rolling restart.

Secrets used to be fetched one after another. A silent node would then have held up the fetch for the next, honest proposal
by 2 s, so each now has its own goroutine.

## What it costs

A block with no new key costs one comparison. One with a key waits for a handshake and a request, and between distant
validators that may take longer than a round allows. This was not measured. A refused proposal costs its round.

An attached ledger has no vote of Ferry's, so its adapters remain trusted for this.
