# Dead copies filled a crew, and no worker could join it again

An independent tester, a model, restarted a gateway with eight shared copies eight times, while the service was quiet. Every new copy then exited with "64 copies already share service desk", and calls stalled.

A copy's `Leave` is lost when its gateway stops first. Only a copy that had joined could take out another, and the refusal of a `Join` was final.

The gateway now [summons every copy that it does not watch](../dead-copies.md), and tells the worker to try again. The cost is that a 65th live copy keeps trying each second, which makes an idle ledger cut blocks.

`TestACopyServesEveryPairOfACrewThatIsFullOfDeadOnesW5` in `client` fails without the fix.
