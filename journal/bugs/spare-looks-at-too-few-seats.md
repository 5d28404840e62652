# A spare looked for later blocks under too few seats

A reader, a model, found it in the code, and it was not seen on processes. Before a spare denied a call, it looked for its next block under the first two seats of four. If one was slow and the other a liar, an attested block had no copy there.

It now asks all seats at once, and needs so many without a copy that one would be a sound signer, which is three of four. So one store that is silent, or one planted copy, no longer stops its answers either. That costs it a read for each seat.

`TestASpareDeniesNothingBesideASlowSeatAndALiar` shows it.
