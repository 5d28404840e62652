# A loss that was accepted once excused a later order

A model found it by reading, and a test on real processes confirmed it. A ledger was restored with `--accept-loss`, and reseated before its archive had a block of that generation. A plain `restore` from that archive then succeeded, though a member showed the order. It would have dropped the new validators' calls without a word.

**Cause.** Data that ends at the base of a lossy generation inherits that mark, so that a second machine enters the same generation. The command took the mark for its own operator's word, and skipped the members' orders.

**Fix.** Only `--accept-loss`, or a lossy generation that the operator names, passes over an order.

**Cost.** To repeat a restore that had passed over an order takes the flag again. Generations do not tell which of the two came first.

**Test.** `TestALossThatWasAcceptedExcusesNoLaterOrder`. It makes the generation's folder by hand, since real nodes leave a checkpoint at the very base in only some runs.
