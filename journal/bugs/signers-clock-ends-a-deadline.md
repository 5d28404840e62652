# One wrong clock let a settlement refund a call that was then executed

A tester, a model, signed a settlement for a ledger that was only suspended, on a machine whose clock was an hour ahead. The call was refunded 587 s before its deadline, and executed when the site woke.

**Cause.** A ledger that `sign` cannot stop is held back only by its calls' deadlines, and `sign` judged those by its own clock. `draft` had the same mistake: it left out a deadline that had passed by the drafting machine's clock.

**Fix.** A deadline passes only by two clocks. `draft` needs the survivor's last block and its own machine to agree. `sign` needs its own machine and over a third of the survivor's seats, which it asks before it reads any copy.

The time of the survivor's last block would not do for `sign`, since an idle ledger makes none. A field with the draft's time would have made 0.7.0 refuse the file.

**Cost.** If the survivor's nodes are out of reach or run 0.7.0, the file must be drafted again after the last deadline.

**Tests.** `TestR29TheSignersClockAloneEndsNoDeadline` and `TestOneSeatsClockMakesNoTimeCome`.
