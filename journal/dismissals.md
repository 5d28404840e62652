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

An order that was given up holds up the former validators' starts until they rotate, or are vouched for. A member's node that loses its disk forgets an order, and any one other is enough.

## Nodes that make no start

A quorum that was paused or cut off ran on for good, even beside a member that held its dismissal. Now a node takes a client's transaction only if it has put the question within the last 3 s.

| Option | Why, or why not |
|---|---|
| Ask with each telling of the keepers | That comes after the block, so the first calls are confirmed and lost. |
| Ask on a timer | An idle network pays for it, and after a pause the timer races with the first call. |
| Have members send it | They would dial dead addresses for ever, and race in the same way. |
| **Ask before taking work.** Chosen. | An idle node asks nothing. A busy one asks again after 2 s, so nothing waits. |

Only the last was built. It costs a busy node three handshakes in 2 s, and the first call after a quiet time one request. Each node that hangs costs 1 s, once.
Every member has an order, but only the survivor has a settlement, and in a large network its turn is rare. So a delivery that is over 30 s old also waits for its own source. Asking for every delivery would cost a handshake for each route.

## What has no fix

Take a quorum, with its gateway and a relay, that reaches no other member. In one run the others are down. In another they are up, and have taken an order or a settlement. The quorum gets the same messages in both, so it acts alike.
In the first it must go on saving calls to its peers, and serving the pairs that it can. So it does in the second. The same holds for a ledger that reaches all but the survivor, and nothing that the admins sign can reach it sooner than its own question would.
A lease from the other members would end the loss only by halting a running ledger whenever they are down. So the commands guard instead: `settlement sign` refuses while any node's address takes connections, unless the admin names that node.

A remembered start within five minutes that reaches no survivor is the [same as a crash](bugs/remembered-start-outruns-a-paused-witness.md) beside a dead member.

Two narrowings are not built. Third members could hold a settlement too, and validators that reach their archive could look there for a later generation before each signature.
