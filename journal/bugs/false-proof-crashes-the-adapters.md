# One false answer from a full node ended every adapter beside it

**Found by** an independent tester, a model.

**How it showed.** A made-up proof of absence, or an answer with no balance, made the adapters panic.

**Cause.** ICS-23 ran on a root of the node's choosing before the header had vouched for it, and answers were read as if a sound node had filled them
in.

**Fix.** Proofs are checked from the header downward. Every function of `cosmos/link` that decodes or checks an answer turns a panic into an error. It
costs nothing.

**Test.** `FuzzAProofFromTheNode` and `TestAnAnswerWithNoBalanceIsAnError`.
