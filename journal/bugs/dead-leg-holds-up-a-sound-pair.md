# A deal with a dead leg held up calls to a sound ledger

An independent tester, a model, sent one deal with a leg at a ledger that was down. Calls to its other leg's service waited unsaved for 39 s, on every lane.

Lines were by caller and callee, and the deal stood at the head of the sound one for its whole timeout.

Each pair now has a line. Once a line has had room for 1.5 s and has waited only for other legs, such deals give way to the calls of other kinds behind them, and are refused. The same lane then waited 1.3 s, and other lanes not at all.
Refusing each deal that lacks room would fail a sound burst at a new gateway, which has room for 64 calls. Saving it would take the dead pair's earlier calls along.

It costs refusals where a burst of deals outruns one leg for over 1.5 s, while other calls share a faster leg's pair.

`TestADealWithADeadLegGivesWayOnItsOtherPairsP5` shows it.
