# After a clock was ahead, a worker's pair stalled every call

An independent tester, a model, let one call to a worker expire while its ledger's clock was eight hours ahead. Once the clock was right, contracts' calls worked.
Every call on that pair was rolled back as stalled, and would have been for eight hours.

A round that ends sets the pair's cutoff to the clock, and calls with earlier deadlines are not offered. The cutoff never fell. The first test of a worker on a
ledger that is ahead ended its round only after the clock had fallen.

A ledger that is ahead now resets a cutoff that is further ahead than its margin, when a call would stall on it. That ends the round, since later votes did not count on
the calls that were passed over. Keeping the cutoff in block time would not do: the two times converge, so what a round offers would change within it. Only rules 4 have a clock that falls.

While a ledger is ahead, a pair may end one round more after a late one, and its worker then votes again.

`TestR24ARoundThatAWrongClockEndedStallsNoLaterCall` shows it.
