# Signing a settlement again dropped its committed deals

An independent tester, a model, suspected it, and the test below showed it. The survivor would roll those deals back.

**Cause.** `settlement sign` empties `committed_deals`, since the survivor may have written it. That also removed what `--committed` or another copy had put there.

**Fix.** It refuses if the list would lose a deal. The admin names the deal again, or takes it out of the file.

**Test.** `TestSigningAgainDropsNoCommittedDeal`.
