# A settlement ended a cold start's doubt

A tester, a model, put a ledger back with its bucket, and had it settle with the one peer that had executed its lost call. The draft had no such call, so nothing asked for a flag. The survivor then denied the call and withdrew its key, and its app refunded what the peer had executed.

**Cause.** A peer that is gone is not doubted, since it can never answer. But the settlement that made it so was taken while it was unheard.

**Fix.** Under rules 8 a block refuses the first settlement with a peer that it names as unheard. The operator compares the two ledgers' listings, and ends the doubt with `ferry proceed`. The check is in the block, so it holds for an older command, and for an approval that comes after the cold start.

To have `sign` find the call was weighed, and not built. A receipt that the lost history had acked is no longer in the gone ledger's state. Its cursor would show the loss, but a draft has no field for the survivor's head, and 0.7.0 refuses a file with a new one.

**Cost.** A ledger that has booted since a peer went needs `ferry proceed` before it can settle. It needed that already to look up unknown keys. A faulty proposer can fail a settlement in its own turn, which is then applied again. A wrong `proceed` still loses the call, as [any wrong word](../operators-words.md) can.

**Test.** `TestB1NoSettlementEndsTheDoubtAboutAPeer`.
