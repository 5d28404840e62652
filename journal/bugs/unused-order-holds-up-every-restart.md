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

## What else was weighed

| Option | Why it fails |
|---|---|
| `reseat` refuses fewer than four for a ledger of four | Two lost machines take their nodes' keys with them, and only a block can list a new node. So two seats are all that such a ledger can fill, and it could never run again. `TestTwoValidatorsAreLostWithTheirKeys` is that case. |
| Old validators ignore such an order | They would run on after a true reseat that could not stop them, and confirm calls that are lost. |
| They ignore it while their gates are open | The gates are open in exactly that case, since the recovery went on from a replica or without the bucket. |
| An order expires | Validators that return after its date cannot tell whether it was used before. |

No rule for the old validators can do better. Take two runs with the same order, which seats K0 and K1. In the first, a sound K0 has carried it out from a replica of the bucket, and K1 is about to start. In the second, a faulty K0 only says so.
The old validators and every member have the same messages in both. They must stop in the first, since the restore has read all that it will. So they stop in the second.
An order is the admins' word that its set has under a third faulty, and a set of under four with one faulty key does not.
