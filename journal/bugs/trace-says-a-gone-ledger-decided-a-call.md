# `trace` said that a gone ledger had decided a call

An independent tester, a model, saved a call after its destination had died, and had a settlement refund it. `trace` showed it as delivered and decided there.

Every settled call was taken to have passed all six steps. For a settlement's rollback the four in the middle are now `unknown`, and for a call that it lists as executed, the receipt is.
A deal's steps already go by what each leg has said. See `TestTraceDoesNotSayThatAGoneLedgerDecidedACall`.

A second tester found the same while the call's `Rollback` was failing, since a look-up said *agreed* only once the outcome was applied. It now says so from the settlement on: `TestR29AnOutcomeThatWaitsForItsHandlerIsShownAsAgreed`.
A third found that this called an open deal agreed, since a gone leg has a note under the same key. A deal now says so only once it has settled: `TestR29ADealThatIsStillOpenIsNotShownAsAgreed`.
