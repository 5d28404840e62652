# A Callback that returns a third ledger's refusal holds its pair

A model that listed the known bugs named it from the manual. A `Callback` or `Rollback` returns the error of a `ctx.Send` to a ledger that is suspended, frozen or past its waitlist's quota. All of the pair's later outcomes then wait.

No code changed, because each way out breaks a promise. The handler has said that it must not succeed without its call. To apply later outcomes breaks their order. To go on without the handler drops a payment or a refund.
To save the call defeats the suspension or the freeze, or lets the waitlist grow without bound.

The outcomes go on by themselves once the call can be saved, and `doctor` names the handler meanwhile. A contract that would rather go on records the error and returns nil.
