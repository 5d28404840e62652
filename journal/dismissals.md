# Telling validators that they must not run

## The problem

A settlement and a reseat both rest on the operator's word that some validators are gone. Tests started them again. The gone ledger made calls beside a third member, and unseated validators gave a confirmed call's index to another.
Only a cold start heard of a settlement, and only a reseated node could show an order.

## The design

Every start that is not warm asks the other members. So they show it a **dismissal**, which the ledger's own member has signed, and the node checks that against its own state.

| Question | Chosen | Turned down |
|---|---|---|
| What does a survivor show? | The signed change in its admins' log. Any ledger under rules 5 has that. | Its bare word, with which any member could hold up another's restarts. |
| How do members come to have an order? | `restore --order` leaves it with each. They have all just answered. | Adding it to the keepers' lists. Only two would have it, and only after the first blocks. |
| What shows that an order was used? | The [signatures](bugs/unused-order-holds-up-every-restart.md) of more of its validators than may lie. | The name of a generation, which any node could make up. |
| What does a node do? | It waits, and `ferry proceed --without` ends that. | Stopping for good. A settlement may be signed and never applied, and an order may be given up. |
| Who is spared an order? | A node in its generation, or in a later one. | One whose network file has the new set. Three such nodes on old data would still be a quorum. |
| How does it travel? | Among the attestations. | A field of its own. Earlier askers pass over what they cannot check anyway. |

An order that was given up holds up the former validators' starts until they rotate, or are vouched for. A member's node that loses its disk [copies orders from its siblings](bugs/new-disks-forget-an-order.md).

## Nodes that make no start

A quorum that was paused or cut off ran on for good, even beside a member that held its dismissal. Now a node takes a client's transaction only if it has put the question within the last 3 s.

| Option | Why, or why not |
|---|---|
| Ask with each telling of the keepers | That comes after the block, so the first calls are confirmed and lost. |
| Ask on a timer | An idle network pays for it, and after a pause the timer races with the first call. |
| Have members send it | They would dial dead addresses for ever, and race in the same way. |
| **Ask before taking work.** Chosen. | An idle node asks nothing. A busy one asks again after 2 s, so nothing waits. |

Only the last was built. It costs a busy node three handshakes in 2 s, and the first call after a quiet time one request. Each node that hangs costs 1 s, once.

## A call waits for its own source

Every member has an order, but only the survivor has a settlement, and only its own calls are refunded. So the invariant is: **no sound node proposes a peer's calls unless that peer is known not to have settled, within 30 s and since the node last stood still.**
Silence is no such word. Only that peer's route waits, so no pair depends on a third member. A closed route is sealed no more, so a fresh seal is the word, and a route that flows asks nothing.

| Option | Why, or why not |
|---|---|
| Ask for every delivery | A handshake for each route and pair of nodes, all the time. |
| Take any fresh attestation of the source | A survivor goes on making blocks. Only a seal for this very route says that it is open. |
| Take only fresh seals | An idle source makes none, and a long backlog begins with old ones. |
| Only ask the source's nodes | A route would need a path between the two ledgers' nodes. So relays also carry their signed word. |
| Refuse the delivery, or drop it | Built first. On a link that takes over 30 s for a delivery, the word would have lapsed each time that it came again. It now stays in the mempool. |
| Vote against such a block | A node that is cut off from the source would cost other pairs rounds, and a backed block must be voted for anyway. |
| **Hold it when filling a block, and ask again before signing.** Chosen. | The second step covers a proposal from before a pause, and the inboxes. It waits only 1 s, since the block has other pairs' calls. |

`settlement sign` waits 3 s for a paused node, and a pause of 3 s voids every word. So however quick the admins are, no paused node goes by an earlier one.

It costs availability. A call that a relay has read waits while its source has no quorum, if it is 30 s old or older than the node's start, and so do the receipts behind it.
A node asks such a source's nodes every few seconds. After 30 s without a block, the first waits up to 1 s for a distant peer that has open calls here, and once for a hung one.
A node cannot tell a peer's spares from its validators, so if there are any it counts as many nodes as the validators' quorum. A fuller count would halt a route whose spares are off.

## What has no fix

Take a quorum, with its gateway and a relay, that reaches no other member. In one run the others are down. In another they are up, and have taken an order or a settlement. The quorum gets the same messages in both, so it acts alike.
In the first it must go on saving calls to its peers, and serving the pairs that it can. So it does in the second. The same holds for a ledger that reaches all but the survivor, and nothing that the admins sign can reach it sooner than its own question would.
A lease from the other members would end the loss only by halting a running ledger whenever they are down. So the commands guard instead: `settlement sign` refuses while any node's address takes connections, unless the admin names that node.

A remembered start within five minutes that reaches no survivor is the [same as a crash](bugs/remembered-start-outruns-a-paused-witness.md) beside a dead member.

A block that a quorum has backed must be finished, or one silent source would halt the ledger. A node can also be paused between its last look and its signature.

A signed settlement that was never applied halts its ledger if one faulty node shows it, as `TestOneNodeCannotHaltALedgerWithASettlementThatWasNeverApplied` does. That is right while the survivor can still apply it.
It lapses once the survivor takes a later segment, but names that segment only by its link, so a node cannot tell one that has lapsed from one that is newer than its data. To wait for several of the survivor's nodes would let a ledger run on beside the one that it reaches. A halt that one command ends is the lesser harm.

Holding a silent source's inbox is not built. It needs new rules, and calls that workers are serving would stall whenever their source is down for 30 s. `TestNoBlockRunsTheInboxOfASilentSource` shows the loss.

Two more narrowings are not built. Third members could hold a settlement too, and validators that reach their archive could look there for a later generation before each signature.
