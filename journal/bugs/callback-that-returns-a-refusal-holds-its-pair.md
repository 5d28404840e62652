# A Callback that returns a third ledger's refusal holds its pair

A model that listed the known bugs named it from the manual. A `Callback` or `Rollback` returns the error of a `ctx.Send` to a ledger that is suspended, frozen or past its waitlist's quota. All of the pair's later outcomes then wait.

It is the same bug as [this one](third-ledger-holds-up-outcomes.md), which has the fix and the tests.
