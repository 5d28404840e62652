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
| What does a node do? | It waits, and `ferry proceed --without` ends that. | Stopping for good. A settlement may be signed and never applied, and an order may be given up. |
| Who is spared an order? | A node in its generation, or in a later one. | One whose network file has the new set. Three such nodes on old data would still be a quorum. |
| How does it travel? | Among the attestations. | A field of its own. Earlier askers pass over what they cannot check anyway. |

An order that was given up holds up the former validators' starts until they rotate, or are vouched for. A member's node that loses its disk forgets an order, and any one other is enough.

## What has no fix

A quorum that was only cut off makes no start, and sees just what it would in any partition. It must go on saving calls then, since its peers may merely be down.
Telling it afterwards would race with the relay that holds a refunded call. A remembered start that reaches no survivor is the [same as a crash](bugs/remembered-start-outruns-a-paused-witness.md) beside a dead member.
