# A clock that was wrong for a day locked out every gateway and the admin

An independent tester, a model, ran a ledger's node and gateway a month ahead for 25 hours, and put the clock right. The ledger then refused every
batch, the admin's too, and would have done so for a month. No command could mend that, since each is a batch.

Signers dated sessions by their own clocks. The ledger forgot a session of the future after a day of block time, which raised its horizon past the true time.
[Two times](../two-times.md) took sessions for spans on one ledger, but their dates come from outside. After a shorter excursion the same would happen a day later.

Gateways and the admin now date a session by block time, if that is later than their clock. The horizon is always a day behind block time, so this needs no new
rules, and frees a ledger that is locked already. It also serves a signer whose clock is days behind. Lowering the horizon was no option: forgotten batches could run again.

On a ledger that is over a day ahead, the new dates lock out a gateway of an earlier release a day later. A node that lies about the time can have one unused record kept.

`TestGatewaysAndTheAdminReachALedgerThatHasForgottenSessionsOfTheFutureR24` shows it.
