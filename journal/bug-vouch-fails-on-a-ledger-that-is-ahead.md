# `ferry vouch` did nothing on a ledger whose block time was ahead

An independent tester, a model, found it with real processes. A ledger's clock had been a day ahead, and it booted while its only peer was gone. The command succeeded,
and the node still asked for it.

A vouch was spent once the data had a block of a later time, and block time never falls. It is now spent once the watermark has moved. So an operator who replaces the
watermark after vouching must vouch again.

A vouch still disowns blocks by their time, so it cannot disown a false block that is dated ahead until the clock has passed it. That was read and not seen: in a recovery
from such a history, no source showed one.

`TestAnOperatorsWordCoversDataWhoseBlockTimeIsAhead` shows it.
