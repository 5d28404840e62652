# A simulated ledger rotated to a key that it did not hold

An independent tester, a model, gave `rotate` one stray key among four. The node wanted only enough keys to sign.

It now wants them all for a rotation, and still only a quorum to start. It costs nothing. See `TestASimulatedLedgerRotatesOnlyToKeysThatItHolds`.
