# What shows that a settlement was applied

## The problem

A settlement's signed file stopped the signer's validators, whoever showed it. So one faulty node of either ledger could halt a ledger with a file that was never used. The cure was to overrule it, and an overruling named only the survivor. A tester, a model, then showed that it [voided the next real settlement](bugs/overruled-settlement-voids-the-next.md).

## The options

Only the last was built.

| Option | Judgement |
|---|---|
| The survivor's attestation of the block that applied it | One node could carry it. But no block under rules 7 states a closing, the block may have been pruned, and the gone ledger may have missed rotations or have an expired root. Each of those would let a settled ledger run. |
| Halt on the file, and go on once enough of the survivor's nodes deny it | As safe as before, but a faulty node still halts the ledger whenever the survivor is away. |
| Count how many of the survivor's nodes show the file | Wrong: a member's nodes show whatever the gone ledger's nodes have left with them, so one faulty node can make them all show it. And a count convinces no sibling. |
| **Signed words of over a third of the survivor's nodes** | Chosen. It needs no rules and no history, works for any engine, and a sibling can check it. |

A node that is shown a settlement puts it to all the survivor's nodes. A node on 0.7.0 says that it has settled but signs nothing. The asker then gives its own word, which binds only itself, and its siblings ask the survivor in their turn.

## The cost

A ledger that reaches no more of the survivor's nodes than may lie now runs on, where one was enough. It still executes none of that survivor's calls, since a route [waits for its own source](dismissals.md#a-call-waits-for-its-own-source). A fenced ledger is stopped by its gates in any case.

The number of words is capped by the survivor's validators as they were registered, so that spares which are off cannot put it out of reach. A survivor that has grown since is therefore believed on fewer words than a third.

## Orders

An order's generation was not signed, and signatures from any generation counted for it. So a faulty node could show an overruled order under a new name. Now nothing that was said in an overruled generation counts, a dismissal is named by the generation that most have signed for, and validators sign again when an order is used again. `TestAnOverruledOrderCountsUnderNoOtherGenerationsName` shows it.

A member keeps five words of each author, so five later reseats by one machine still push out its first order. Any bound has such an end, and those validators' gates stay stopped.
