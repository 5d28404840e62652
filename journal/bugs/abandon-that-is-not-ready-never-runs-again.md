# An Abandon that was not ready never ran again

An independent tester, a model, found it. A desk was closed for a few seconds at a call's deadline, so `Abandon` returned `ErrNotReady`. The call stayed pending for good, with its escrow. At a cancel, the same error lost the cancel.

`abandon` took every failure for the contract's refusal.

Under rules 6 it asks again each second after `ErrNotReady` or a panic, which costs a block a second. `admin waive --leg` rolls back a call that is overdue. See the story "abandon is not ready" in `broker/golden`.
