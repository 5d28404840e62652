# Barring what a lost database has on its way

A copy [proves a restore](known-restores.md) from what the ledger has, and begins new work if it finds nothing. A second reader, a model, showed on a real PostgreSQL that the proof can come too late.

- A payment of all of an account was held up in a gateway, and its row was lost. A new call took the money, and the ledger then saved the payment.
- A lost database's vote was held up. The new copy got only half of the crew's lots, so the vote still counted, and a call was executed that the database refuses.

The invariant is now that whatever an earlier database sent either shows in the check or never takes effect.

## Calls

[Fences](connector-fence.md) already did this for drawn keys. Now every call names one. A page of rows looks its fence up while the database flushes.
Two runs each on four cores of a busy machine showed no cost beyond their noise. `BothWays` gave 684 and 622 calls a second before, and 661 and 636 after. A lone call waited 13 and 9 ms longer than the Go client's before, and 15 and 9 ms after.

## Votes

Only the last option was built.

| Option | Judgement |
|---|---|
| Wait until the old copy is taken out as silent | No clock makes that safe. A copy whose gateway is paused stays in the crew for as long as no call waits for it. |
| Refuse the calls that waited when the copy connected | A plain restart would roll back sound calls, and the old vote may still come first. |
| Have a vote name a fence | It needs new rules, and leaves rules 6 unsafe. |
| Take every copy out of the crew | Chosen. The ledger already voids the votes of a lot that changes hands. It needs one new request, `Disband`, and no new rule. |

A shift that begins after the request gets its runs after the restore, and votes only after a flush of the database that is left. So only the shifts at the time of the request matter.

Live copies must join again, which uses one renewal of each call in their hands. So a copy leaves this out if another, which has made its own check, has had a heartbeat since it began. A restore would have ended that copy's session.
A gateway of the release before lacks the request. The connector warns and goes on, so that members can upgrade in any order.

## The storm's complaint

`databases/storm` was wrong on five seeds after the replay was built. Each line that it printed was of a cancelled row that never left, and so had no index.
The release before is wrong in the same way on the same seed. The manual and P1 allow such a row, and `storm-with-withdrawals` checks that the ledger has barred its key. That was right on all five seeds.

## Restores under load

A further storm put one bank's server back to a backup again and again, at times with its gateway or a copy paused. That bank had little money, and its `commit` passed some on.
In five runs with 32 restores and 21,700 committed calls, the money added up, and each call was committed once and in order. One run had the nodes and gateways of the release before.
