# An independent check of credit, pulling links and cheap blocks

A model that wrote none of this code read it against the promises, and ran it under faults.

## The allowance

A proposer left out the deliveries with calls of a peer that held over its part of inboxes that were over their allowance. That was meant for liars. But each pair may send one call whatever the offer is, so a sound peer gets there too, and a route is ordered.

| Test, with a sound peer | With that rule | Without |
|---|---|---|
| `TestR28FullInboxesHoldUpNoOtherPairAndNoReceipt`: 200 pairs wait for an absent worker | No call to another service is decided, and no receipt comes. | Both do. |
| `TestR28FullInboxesGetTheAckThatTheyAwait`: results fill the window while the way back is cut | 342 of 1,150 calls are decided. The rest wait for an ack that is behind a left-out delivery, and a pair that awaits an ack does not even expire. | All are decided. |

| Remedy | Why not |
|---|---|
| Spare a peer that owes an ack or a receipt | A liar always owes one, and a sound peer's other pairs and cancels still wait. |
| Let its deliveries trickle | A liar fills its window within the hour, and receipts are throttled. |
| Leave out only calls that break the offer | A sound peer with enough pairs fills its whole window within the offer. |
| **Delete the rule** | Chosen. A liar has its window again, as in `56d5d291`, which is a known issue. The disk's reserve still holds. |

A real bound needs the source to keep its least amounts within the offer, and acks that can pass calls. Both are changes to the rules.
