# The order of two settlements decided a deal

An independent tester, a model, found it. Both legs of a committing deal were lost for good. One admin signed "executed", and the other left the default. The source refunded the deal if it applied the files in that order, and paid in the other.

**Cause.** While a leg is left, the source takes no outcome that lacks an attestation. It kept no note of one either, so only the last settlement counted.

**Fix.** Under rules 6 the source notes each leg that is signed as executed, until the deal ends. If every leg is gone unheard, one such note makes the deal executed. A leg that still runs, or an attested ending, outranks the notes as before.

**Tests.** `TestR29ADealWhoseLegsAreAllGoneIsExecutedIfAnySettlementSaysSo`, and the golden story "all legs are gone".
