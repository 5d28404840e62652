# Two spares could overrule a dismissal

A model found it by reading, and a unit test showed it. Any number of spares may lie, and two of them could have a ledger of four validators run on after a settlement or a reseat.

**Cause.** A node counted its siblings' overrulings by their names.

**Fix.** The signers must include a sound validator of the node's own state. Either of two things shows that.

- They outnumber the spares and the validators that may lie together. That takes no proof, and for a ledger without spares it is the former rule.
- They hold enough seats, by the proofs that each last gave this node on their link. Nodes renew those with each new key.

**What failed.** An earlier fix put the proofs in the notes. An independent tester, a model, rotated before and after an overruling. A node with a new disk then knew nothing of the set between, ignored the notes and halted the ledger.
To count under every set in the network file would be wrong too, since a faulty spare may have kept a retired key.

**Limit.** `ferry restore` on a new machine has no proofs. If the ledger had spares and few nodes had the word, it asks for `--without`.

**Tests.** `TestSparesOverruleNothing` has six nodes and four seats. Its first form had four nodes, and a tip whose validators were none of theirs, so no count of seats could have read it.
`TestAnOverrulingOutlastsRotationsAndDisksBesideSpares` repeats the tester's steps with the spares off. It fails if only the first rule is kept.
