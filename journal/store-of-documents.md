# The store of documents

Independent testers, all models, showed about twenty ways in which a gateway destroyed a document, kept an erased one, or vouched for one that it lacked. They had three roots: the store did not know whose it was,
only a head tied parts to their document, and only a clock and the ledger's log could end anything. One limit shaped every choice. A gateway of release 0.7.0 shares the store during an upgrade, and its stores must open whole.

## Folders that look like IDs

| Option | Why not, or why |
|---|---|
| A prefix for uploads' folders | The first plan. An older gateway takes only 64 hexadecimal digits from a head, and looks for them beside the IDs. It would call every new document damaged, which is a final answer. |
| A prefix within those digits | An older gateway could read them, but would resume an upload in another folder. The old folders stay for as long as their documents, so they would need a guard anyway. |
| **The same names, and lasting records** | One rule covers both ages: a folder is touched only under the ID that it is sealed for. The records were already there for uploads. |

Neither prefix was built. With the chosen layout each release resumes, reads and erases what the other has written, and a test does all three.

An index from IDs to folders brought a danger of its own. Two contents that race under one secret share a folder, and the erasure of the loser would now find it. So a folder is spared while another claimant has a head.

## Destroying without the ledger

What an unfinished transfer leaves is charged to nobody, so it must go at once. A gateway can be paused between any check and the deletion that follows it, and no store offers a deletion on a condition.
So the only safe deletion is of a name that will never be used again.

- **A folder for each want** needs no record. But two calls with one document would fetch it twice, and a late head could point at a folder that had been dropped.
- **A lock** leaves a document blocked for good when its holder dies, or is unsafe once it is broken.
- **A chain of folders** was chosen. Each is sealed or abandoned, by writing one record and then looking for the other. It costs a transfer three listings and two writes.

A sealed folder is never abandoned, since a paused gateway might still write its head. A transfer therefore reads its want again just before it seals. If the call ends between that view, which is a finality delay old, and the block that would have taken
the arrival, the document is whole and uncharged, and is swept after a day as an upload is. To abandon a sealed folder on the ledger's word would need readers that pass over a stale head, and older gateways do not. That was not built.

One guess was wrong: that an older gateway and a paused newer one would never meet in the folder of an ID. A tester [made them](bugs/paused-gateway-destroys-an-older-gateways-transfer.md).

## Which clock

Watching a folder for a day on a clock that cannot leap would need no trust in any. But a gateway that restarts daily would then never sweep. So three clocks must agree, and each stamp is compared with a clock that is as late as its own.

## What a vouch reads

Reading a whole document for each call would take seconds for a large one, in front of other calls on the same stream. A cache of what a gateway has checked is what went wrong. The listing has each part's size and time,
and the head is written last, so a part that is no younger than its head is as it was when it was checked. That keeps no state, and works at any gateway. It misses decay that leaves the time alone.

## The mark

A mark that is written at a gateway's start would mark a bare mount point on the day that the mount comes late, and that would pass for the store ever after. So the first document writes it, before it enrols its service.
An enrolled service with an empty place then means that the store is away. Release 0.7.0 left no mark, so a place that has anything is taken for the first generation's.
