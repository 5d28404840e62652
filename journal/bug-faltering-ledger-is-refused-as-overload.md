# A ledger that falters for a few seconds is taken for overloaded

This is open. `short-storm.toml` has calls refused with "the ledger is overloaded" at a load that is otherwise carried: 33 and 154 in two
of four runs before the [change to peers' flows](bug-two-short-outages-are-refused-as-overload.md), and 84 to 469 in three of four
after it. That change leaves the ledger's own flow as it was.

The likely cause is four seconds in which a ledger drops batches. A few late calls leave a growing queue, as at the onset of a true
overload, and only waiting tells the two apart. A wait of 2 s after each standstill made calls too late in a test of true overload, and
would not cover a ledger that keeps saving a few. `TestALedgerThatFaltersForSecondsRefusesNothingP5` shows the refusals in a model.
