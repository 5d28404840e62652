# Lost rows that were entered together paid twice

This is open, as a case of the known issue about a lost row that is entered too early, whose test shows it. A tester, a model, restored a database, waited for the `doubt` and an empty
inbox, and entered all the lost rows at once, as the manual said. A carrier was paid 18 times for 12 orders, and with two chained triggers an insurer 23 times. No problem was left.

A row that is entered by hand casts doubt only on the rows that already wait. The entered rows' own outcomes then ran the trigger again, and its new rows found every call explained.
A lost row that was entered without its lane did the same, since a call counts as explained by its source and key alone.

The manual now has the operator enter one stage at a time, which passed for both cases. The code is unchanged. The likely fix keeps each pair's drawn keys that were entered by hand, and doubts any
later drawn row with the same content. It must also match a lost call's whole pair.
