# An overruled order held up later restores

An independent tester, a model, carried out an order, gave it up, and overruled it with `ferry proceed`. A later restore called the latest data old, and sent the operator to the abandoned data.

**Cause.** [An earlier fix](second-reseat-forgets-the-first.md) made `restore` heed the orders that members show, but not the notes that overrule them.

**Fix.** It counts those notes as a node does, and takes them from the data, this machine's node and the nodes that run. An archive has no notes, so the refusal also says when to give `--without`.

**Test.** `TestAnOverruledOrderHoldsUpNoRestore`.
