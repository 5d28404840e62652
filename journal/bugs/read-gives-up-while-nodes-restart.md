# `admin show` gave up at once while a ledger's nodes restarted

CI found it: `TestAValidatorThatHidesItsKeyLosesItsSeat` failed once, when `admin show` came just as the nodes followed a change
to their list. The test had waited for every node to answer, but they had answered before they restarted.

Commands that change a ledger already repeated a request while no node was available. The three that only read asked once,
whatever their `--wait`. They now use the same `patiently`. On a ledger that is down they fail after `--wait` and not at once.

`TestAReadWaitsForNodesThatAreStarting` shows it. A wait in the failing test would have hidden it from us and left it for admins.
