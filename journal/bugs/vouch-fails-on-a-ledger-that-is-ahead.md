# `ferry vouch` did nothing on a ledger whose block time was ahead

An independent tester, a model, found it with real processes. A ledger's clock had been a day ahead, and it booted while its only peer was gone. The command succeeded,
and the node still asked for it.

A vouch was spent once the data had a block of a later time, and block time never falls. It is now spent once the watermark has moved. So an operator who replaces the
watermark after vouching must vouch again.

A vouch also disowned blocks only by their time, so a false block that was dated ahead held the true data up until the clock had passed it. A model found that by reading. A node now notes each such block that it is
shown, and the next vouch disowns those by height, time and commitment. Raising the vouch's time to theirs was simpler, but would have disowned the true blocks to come, and so hidden a later loss.

The cost is a second vouch for a false block that is dated ahead and first shown after the vouch.

`TestAnOperatorsWordCoversDataWhoseBlockTimeIsAhead` and `TestAnOperatorsWordDisownsFalseBlocksThatAreDatedAhead` show it. I saw the second fail without its fix.
