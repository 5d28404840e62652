# Membership without a central party

## The problem

Every fact about a member's machines lived in every other member's network file, and in every ledger's registry. So a
change by one member was a command at each of the others, and a copy of the file to each of their machines.

## Choices

None of the rivals below was built: each fell to an argument, not to a measurement.

| Question | Chosen | Rival, and why not |
|---|---|---|
| How does a record reach a peer's ledger? | As a transaction that proves itself, which anyone may bring. | As a message on the route. A route needs a relay that both ends have registered and can reach, which is the very thing that a record repairs. A member with only relays has no route. |
| Which key signs it? | A record key of its own. | The admin key. `admin rekey` would then need every peer's approval. |
| Who says who is a member? | Each process's own ledger, by over a third of its nodes. | The network file, which would have to be copied again after each approval. |
| How do two members avoid one name? | A member owns the names that start with its own and a dot. | First come, first served. Ledgers would see records in different orders, and a member could take the next name that another will want. |
| Where does a newcomer get trust roots? | From the roots in use on a member's ledger, under the fingerprint. | From the records. A stolen record key would then choose the root for everyone who joined later. |
| How does a node follow its list of nodes? | It ends its run and starts another, in the same process. | Changing the list in a running node, which the mesh, the clock, catch-up and the keyring each index. |

A ledger takes its own record only from its admin. The nodes in it are given the state and the decryption key, so a
record key that could add one would be a second admin key.

## What failed

- A process first believed only what over a third of its listed nodes said. One that came back with the founders' file,
  after two of four machines had been replaced, could never have got two answers. One node is now enough for a later record
  under a key that is already approved.
- The test of replacing machines through faults failed in three of its first six runs. The command after a change met
  nodes that were all starting afresh, and gave up at once. Commands now wait for them.
- With a wait of 10 s it failed again, in three of six runs, while the machine's disk stalled for about 35 s. A node must
  close its store to start afresh, so a change of nodes makes the ledger wait for its disks. A change now waits for all of `--wait`.

## Measured

`go test ./harness/consortium -v -run UnderLoad -founders 60`, once, on a 32-core machine that other work kept busy. One
ledger was on CometBFT and the rest simulated, with blocks of 250 ms and a relay each.

| Step | Took |
|---|---|
| Founding 60 members | 8.5 s |
| Admitting the 61st: one `join` and 60 approvals | 6.3 s |
| Replacing a relay's key, until all 61 ledgers had it | 3.7 s |
| Replacing a dead validator's machine | 9.0 s |
| Retiring a member | 6.4 s |

All 35,499 calls that were saved were executed once, on 3,660 routes. The slowest took 5.3 s.

## Not done

- Nothing limits how often an approved member publishes. Each record rewrites its peers' registries, once a block at most.
  Suspending that member stops it.
- Nodes start afresh within one poll of each other, [not in turn](bugs/change-of-nodes-restarts-them-all.md). They have since come to [follow the list as they run](live-nodes.md).
