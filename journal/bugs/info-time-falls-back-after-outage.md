# After a pause, Info gave an old time, and a new dated key was forgotten

An independent tester, a model, paused a gateway for longer than the key window. As it caught up, `Info` gave the time of each old block, and a key dated by that was `FORGOTTEN` at once.

The gateway took each block's arrival for the moment of its time. Keeping the larger of two estimates was suggested, but would never follow a ledger whose clock runs slow.
`Info` now waits until the gateway is level, by [the check that guards tokens](paused-gateway-obeys-a-revoked-token.md) and at its cost. That check also sets the clock by the last block's age.

`TestAGatewayThatWakesTrustsNeitherItsTokensNorItsClockUntilItHasCaughtUp` shows it.
