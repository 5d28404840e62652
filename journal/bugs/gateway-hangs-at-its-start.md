# A gateway hung at its start

`TestUnseatedValidatorsThatNeverStoppedConfirmNothing` once hung for six minutes. Its gateway had started while the nodes were standing down, and neither logged nor told its launcher. A model traced it by reading, and then made it happen by cutting the link at each step of a start.

**Cause.** A start reads the proof of its first block with `Follow`, which tries again for ever. If the nodes left after their answer to `Info`, the attempt never failed, and only a failed attempt is reported.
Meanwhile the gateway did not show returning nodes the blocks that it had witnessed.

**Fix.** That read has 10 s, and the start then begins again.

**Cost.** A gateway does not start over a link that cannot bring one proof in 10 s.

**Test.** `TestAGatewayThatLosesItsLedgerAtAnyStepOfItsStartTellsItsLauncher`.
