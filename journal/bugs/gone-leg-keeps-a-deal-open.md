# A leg that was gone kept its deal open for good

An independent tester, a model, found it. A member committed its leg, told only the source, and was lost. The other leg aborted after its settlement, and the source's deal never got an outcome.

The source wanted two legs that had ended alike, and had one of each.

Under rules 6 it also ends once all the remaining legs have ended alike. The outcome is marked as agreed, and shows each leg's end. It may differ from what the lost ledger did, which is the price of ending at all.
See the story "gone leg disagrees" in `broker/golden`.
