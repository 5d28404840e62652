# A ledger that faltered for a few seconds was taken for overloaded

`short-storm.toml` had calls refused with "the ledger is overloaded" at a load that is otherwise carried, in four runs of ten. For four seconds
a ledger drops batches. A few late calls then leave a growing queue, and the gateway judged its length by that low pace.

For the first stay and 3 s of a delay, a queue is now not too long if the pace from before the delay would pass it in that time. That cured the model, and not the
scenario, where seven runs of eight still refused calls. A trace showed why: the gateway had only just taken over another's apps, so its earlier pace was a third of
its load. But it knows when the ledger has lost its batches, which an overload does not cause. In that same first span, a loss now also rules a limit out. Eight runs of eight then refused nothing.

A plain wait for every delay had been tried before, and made calls too late in a true overload. A rise in load is still limited as early as it was.

**Cost:** a ledger or peer that slows down for good is limited up to 6 s later. One that falters for over 4 s can still be limited, since it then holds what an overload would.

`TestWhatFaltersForSecondsRefusesNothingP5` and `TestALedgerThatLosesBatchesForSecondsRefusesNothingP5` fail without the change.
