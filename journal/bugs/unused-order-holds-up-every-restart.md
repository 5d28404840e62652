# An unused order held up every restart

An independent tester, a model, had an admin write an order to reseat and never use it. One faulty validator left it with a peer, under a generation that it made up. At their next start all the nodes said that they must not run again.

Nobody had signed the generation, yet it passed for proof that the order had been carried out.

An order now dismisses only once more of its own validators than may lie have signed that they hold office in a later generation. That is also how many it takes to lead the others into a generation.
Sixteen always do, since a member's answer is bounded. `restore` signs with the keys on its machine, with or without `--order`.
A validator that took its generation from a sibling or a vouch adds its signature when it starts. So after a recovery and a change of validators, each start asks every node of the other members once more.

See `TestAnOrderDismissesOnlyOnTheWordOfMoreOfItsValidatorsThanMayLie`, and the tests of dismissals in `harness/sites`.

## Still open

In a set of under four, one validator's word is enough, so a faulty one that the unused order seats can still halt the ledger. It can also really carry the order out, and members see no difference.
Two signatures would end the halt for sets of two or three. But the second might come only after the new validators had confirmed calls, and the old ones would run on until then. A halt is the lesser harm.
`TestOneValidatorCannotHaltALedgerWithAnUnusedOrderThatSeatsIt` shows it.
