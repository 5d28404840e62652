# Two wrong clocks of four halted a ledger, and nothing said so

An independent tester, a model, let two validators' clocks drift 15 s ahead. No block was made in 90 s. Every node was ready, `doctor` found nothing, and no log named a clock.

**Cause.** A node took its peers' time only if over two thirds disagreed with it, so each side refused the other's stamps, in silence. With two or three validators, one wrong clock was enough.

**Fix.** A node whose clock is over half a second from the validators' middle one [goes by that](../split-clocks.md). A refused stamp is logged. **Cost:** if half of the clocks are slow, the ledger's time is slow too, where it used to halt.

The silence had a cause of its own, since `doctor` expected a block only for empty blocks or a waiting delivery. Each host now watches whether work waits while its height stands still, and tells both `/readyz` and `doctor`. That costs one look at each beat.

**Tests.** `TestALedgerGoesOnWithHalfOfItsClocksAhead`, `TestHoweverTheirClocksDifferValidatorsTakeEachOthersStamps`, `TestABlockIsOverdueOnlyWhileWorkWaitsForIt`, and `TestALedgerWithWorkAndNoBlocksFailsReadinessAndDoctor`.
