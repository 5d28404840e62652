# Two short pauses of a ledger were taken for its peer's overload

An independent tester, a model, paused a source for 3 s and, a moment later, for 5 s. Up to 100 calls were then refused because the idle
peer was "answering more slowly than it is called". The first pause made calls late, and the second gave a grown queue and a low pace.

A peer's flow that has stood still while late must now look overloaded for 2 s on end before it is limited. That is also the cost: on a
thin route, or behind long blocks, a true overload is refused that much later. The script was right in three runs of three, against two
of four before. `TestTwoPausesOfTheOwnLedgerAreNoOverloadP5` fails without the change.

The same wait for the ledger's own flow failed an existing test with blocks of 3 s, where calls then waited 11 s, so that flow has none.
The tester also once saw "the ledger is overloaded" after a single pause of 4 s, at 1,500 calls a second on blocks of 800 steps. Ten
such pauses of the unchanged build, with blocks of 100 and 200 ms, gave no such refusal.
