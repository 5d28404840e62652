# One allowance for all inboxes, and terms that travel

A ledger gave each peer a window of 512 MiB, which is 150 GiB among 300 members. Each source moved its calls to the destination as fast as it could. So one stopped service at a hub drew all of its
callers' windows onto the hub's disks.

| Option | Why not |
|---|---|
| Small windows that grow on request | A window is needed in an outage, when nobody can grant it. |
| Put off a peer's deliveries while it holds too much | Receipts and acks are in the same deliveries. A pair that waits for an ack then waits for ever. |
| Take the calls, drop their payloads and roll them back | It holds against liars and old peers. But it rolls back a backlog that could have drained. |
| Lower the windows that the source saves by | Calls that were saved in an outage still all come. |
| **The destination offers room, and the source seals no more** | Chosen. Only this one was built. |

[Sealing ahead](sealing-ahead.md) had already parted what a source saves from what it seals, so this is one more number in the same message. Each callee is offered a sixteenth of what is free. That is the
dynamic threshold of shared-memory switches: *n* stuck callees come to hold *n*/(*n* + 16) of the allowance, so the sum needs no count of members.

In `TestR28InboxesHoldNoMoreForMoreMembers` the members save 64 MiB for a hub that allows 32. Four members get 6.9 MiB into its inboxes, and 32 get 26. With no offer, all 64 go in.

The first version let a pair pass its callee's limit only if it had no call at the peer. One stuck pair would then have held the callee's others to a call for each round trip. Each pair now has a 64th of the offer.

**What it does not bound:** a peer under rules 4, or one that lies, still has its whole window. To freeze a peer for ignoring an offer, the destination would have to know which offer it had heard for each callee.

## Terms

The terms message used to carry the sender's windows, for a guess that [the quota](handlers-quota.md) ended. It now carries what a ledger accepts, and the peer writes that into its registry, where nodes and
commands already read it. [The first design](route-features.md) refused this because windows bound what a source keeps. So a peer's word raises a window only to 16 times the default.

A review found that a peer could raise a term by one in every segment, and have the registry rewritten in every block. A ledger follows a hundred raises from each peer. A limit by time would have needed
a stored raise and a block to apply it in.
