# Under rules 2, a validator that was put back voted twice

It was a known limit, which an independent tester, a model, reproduced. Two validators were down, and then all four restarted, one from a snapshot. It
signed two prevotes in one round.

Under rules 2 a node voted at once if every other validator had reported and held no vote of its own. They had all forgotten.

The shortcut is gone under all rules: a node votes only in a [fresh round](fresh-rounds.md). The third release leaves such rounds under any rules. A
start of all validators takes about a second more, and validators of the second release cannot help with it. `TestStanding` shows it, in the cases
where everyone has reported.
