# Resuming a suspended peer that had retired saved calls that never ended

An independent tester, a model, had a member retire while a peer had it suspended. `doctor` then advised that peer to resume, and it saved some twenty calls to
a ledger that was gone.

A suspended member's records are refused, yet `Drained` took the suspension for the closed route that `retire` waits for. Now only the record counts. From rules 4 a ledger takes a
suspended member's record if that only moves it towards leaving, so `retire` still ends. Under any rules `peer resume` and `retire --undo` first ask every ledger
for departures and enter them, which also covers `retire --without` and a dropped record.

Under rules 3, `retire` now waits for a peer that has suspended the member, or needs `--without`. `resume` takes up to 4 s more while a ledger is down.
`TestSuspensionStopsNewCallsBothWays` had asserted the wrong answer. See `TestASuspendedMemberCanStillSayThatItLeaves` and `TestNoCallIsSavedToAPeerThatRetiredWhileSuspended`.
