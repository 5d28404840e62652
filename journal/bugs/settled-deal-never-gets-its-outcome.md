# A settlement with no copy aborted a deal that the gone ledger had committed

An independent tester, a model, found it. The survivor's leg aborted, and the source never had an outcome. A second file that did list the deal was passed over as "already so" (`corrected-settlement-is-ignored`).

A draft did not list locked legs, so the admin could not mark them. And `apply` sent a part to closed routes only for an open call.

The draft now lists them, `sign --committed` marks them, and `apply` sends any part that names one.

`TestALockedDealIsUndecidedUntilItIsMarkedAndIsThenSentEvenAfterTheClosing` shows both.
