# Reading other members' records

## The problem

A record's description went through the parser of the network file, in every process of every member. That parser is made
for people: it stores the path of each field, and reports each mistake with its line. A key of 32,000 dotted parts took
processes to 2 GB, and a list of 21,000 empty members added 20 s to every start, in a check of each pair of names.

## The parser

| Option | |
|---|---|
| A binary description | Linear by construction, but released records are TOML and old processes must read new ones. Not built. |
| Limits in the file's own parser | Its report of unknown fields still copies the line for each. Not built. |
| **Count terms, then decode with no positions and no report of unknown fields** | Chosen. It also lets a later release add a field. |

The first version bounded only keys and values, at 8,192. Timing it showed that it was not linear, since the decoder compares
each key with the others of its table. The different keys are now bounded too, at 512. One run on a busy machine, before that
second bound, with a sound record as the control:

| Description | ms | Allocated, MiB |
|---|---|---|
| A sound record of one node | 0.25 | |
| 2,000 and 4,000 unknown tables | 13 and 57 | 0.3 and 1.1 |
| 8,000 empty nodes | 23 | 21 |
| A key of 30,000 parts | 3 | 3.6 |
| 20,000 empty members | 2 | 3.6 |

The fuzz test first checked allocation too. Reading the runtime's counters held it to about 1,100 inputs a second, against
5,500 without, and its inputs are too small to show a blow-up. A table of large ones checks that now.

## Where a record is refused

At admission, after its signature, and not in the broker: a block's result would then depend on a TOML library's version. So
a faulty proposer can still enter a garbled record, and every reader must live with one. `member fetch` also failed on a
well-formed record that repeated another member's address, which no check of one record can see. It now adds members one by
one, its own first, and leaves out those that do not fit.

## Whom to believe

- `member list` counts whole answers from `Exchange`, by the threshold that records already used. An agreed read of the
  registry would not serve: it lacks the peers' trust roots in use, which the fingerprints cover.
- A relay with no ledger of its own had nobody to learn a first record from. It now takes a ledger's from that ledger's nodes
  in its file. Asking a new ledger at each poll would be 150 handshakes a second for 300 relays, so it keeps one link.
- A newcomer could verify older proofs if its file took the first validators from the record. But the record key alone
  vouches for those, and its thief must not be able to forge a proof. So `verify` names them, and leaves the choice to a person.
