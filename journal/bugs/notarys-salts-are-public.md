# The example notary's salts were constants

**Found by** an independent tester, a model.

**How it showed.** One call's proof confirmed a guess at the payload of another in its block.

**Cause.** The notary gave the broker a seed only when it adopted a key. Neither the manual nor the suite asked for more.

**Fix.** It draws one for each block, the manual says so, and `chaintest` refuses a seed that is zero or used twice. Deriving seeds in the broker
would have changed blocks' results.

**Test.** `TestConformance` in `examples/notary`.
