# An admin's changes, with a liar and with slips

Three reproductions failed on the second release. `peer suspend` signed the peer's whole entry as one node had shown it, root
included. `node add --replace` took a node's word for its keys. One wrong digit in `node move --key`, with a validator down,
stopped the ledger that the correction needed.

## What a change rests on

| Option | Verdict |
|---|---|
| Reads on which f+1 nodes agree, alone | They stop an invented registry, but not an old one: a liar can bear out a slow node. After `peer trust`, that brings the stolen root back. |
| A kind of change for each verb, such as `suspend` or `add_caller` | Not built. It is about eight new kinds, and none exists under rules 2. |
| The digest of the whole registry in each change | Not built. Other members' records change the registry at any time. |
| The digest of the entry that is replaced | Chosen, from rules 3. It is one check in the broker for every verb. |

A basis does nothing for a command that sends nothing: "already so" could still come from an old registry. So a command first has
the ledger refuse an empty change, and reads nothing from before that block. That also covers rules 2 and nodes on the old build.
It costs one more block. A ledger of one node skips it.

The first draft made that block only when the answer was "already so", and derived the change again. `token create` showed why not:
deriving a change writes the token's file, and a first pass on an old registry would have overwritten a good one.

The first test of this passed with the empty change taken out, because the two sound nodes outvoted the two old answers. It fails
only once a third node is out of the admin's reach.

## Whose seat is whose

The first thought was that proofs of possession would settle it. They do not: a node can prove that it has a key, but never that it
has no other, and the evicted node wants to deny its own. So a seat belongs to the replaced node when no *other* node proves it.
A validator that is down looks exactly like a dead spare beside a lying validator, so the admin [notes the proofs that it has seen](bugs/spare-cannot-be-removed-while-a-validator-is-down.md).

A proof signs the holder's TLS key and no challenge, so a node makes it once, and no other node can repeat it. Validators get the
proofs in each other's reports, and check them only while a rotation waits.

| Where a rotation's keys are checked | Verdict |
|---|---|
| Proofs inside the change, checked by the broker | Not built. They show that a key exists, not that its node runs. |
| Validators insist on every new key | Not built. `rotate` would wait for any node that is down, as after a theft. |
| Validators insist on a quorum, and the command on every new key | Chosen. The command also accepts a key file of a node that is down. |

## Slips

A new key or consensus address cannot be tried beforehand: the node that will have it waits for the record, and listens nowhere.
So the command takes it to be wrong, and asks whether the other nodes could then correct it. The same check stops a ledger of one
validator from listing three spares that never start, after which no two nodes could agree on a read.

The first version counted every node that answered. But a node follows a record up to 2 s late, so by reading, a script could have moved
all four within that time. A node now says which consensus address it runs with, and counts only if that is the listed one.

| Verb | What a slip does |
|---|---|
| `node add`, `move`, `remove`, a first `member publish` | Refused, unless the nodes left alone hold a quorum and can be read. |
| `node move`, address only | The node stays on its former address, where the correction reaches it. |
| `node add --replace`, with the old name mistyped | It used to exit 0 if the new node was listed. It now needs that node to have a seat. |
| `rotate --validators` | A wrong key, or two of one node, used to cost the ledger its spare validator in silence. Refused. |
| `rekey` | No key is typed, and both stay on disk until the change is final. |
| `upgrade` | Sent only if the nodes report the version, and decided only if a quorum has it. A false report can hold it up until `--without` names that node. |
| `gateway`, `relay`, `token`, `peer trust` | The admin reaches the nodes directly, and can send the opposite. |
| `peer raise --send` | Still not undoable by this ledger alone, since terms never fall. The peer must raise `--accept`, and thaw it if need be. |
