# An idle simulated ledger never took its upgrade

An independent tester, a model, found it with `empty_blocks = false`. `admin upgrade` printed the new rules, and the ledger stayed under the old ones until other work made blocks.

**Cause.** The simulated engine did not count a planned upgrade as work.

**Fix.** It does, as the CometBFT engine always has. The broker's `Due` is unchanged, since that decides a Cosmos chain's blocks. **Cost:** a block in each interval until the planned height.

**Test.** `TestAnIdleLedgerMakesTheBlocksUpToItsUpgrade`.
