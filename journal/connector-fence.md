# Barring calls whose keys are lost

A database that goes back loses the keys of calls that may still be on their way. The invariant is that, once a survey has looked, a lost call with a drawn key either showed in that look or is never saved.
Only the ledger can enforce that. Only the chosen option was built.

| Option | Judgement |
|---|---|
| Outwait two blocks, and check each pair again | The earlier design. A paused process outlasts any wait. |
| A last height or time in each call | Each start must outwait the longest bound, and a ledger with slow finality needs a long one. |
| A term in a new field of the call, and an operation that raises it | The last release's gateways serve under rules 6, and would drop the field unseen. |
| Record on the ledger that a batch is coming, and then send it | It works under rules 5. But it doubles each call's wait, and leaves a doubt that no operator can decide. |
| **A form of `after` that names a key which must be unused** | Chosen. It needs no new operation, request or state. Any gateway passes it on, and rules 5 refuse it. |

## Why it holds

The fences are the keys `ferry.fence.0`, `ferry.fence.1` and so on. Nobody names or withdraws one before seeing the one before it withdrawn, so the closed ones come first, and a search finds the first that is open.

A line picks its fence, then flushes its database, and then sends. The flush fails once that database has gone back. So when a row is lost, its call names no later fence than the first that is then open.
The new copy closes that one, or finds it closed. It begins by withdrawing fence 0 again, which only tells its client the present block, so that a gateway that is behind cannot mislead the search.

A sound copy whose fence another has closed is refused as out of order, which bars no key. It finds the next fence, flushes again and resends.

A restored ledger may have a fence open again, as a tester, a model, pointed out. So each page looks up the fence before its own.
This assumes that no one call is held up through restores of both the ledger and the database, and that no two primaries are open at once.

## Cost

- Rules 5 keep the bug. A member may stay on them for weeks, so calls there name no fence and do not wait. Each page of them first asks `Info` for the rules, so fences begin with the upgrade.
  A gateway of the last release does not say. A call then tries a fence, and a refusal of an open one counts as that answer for 10 s. Always naming one stopped the pair.
- The check of each pair, with its mark, stays for rules 5 alone. Without it a tester, a model, got a double payment that the check had caught.
- A copy's start costs each other copy a refusal, a withdrawal and a resend of its drawn keys.
- A start takes two withdrawals and leaves one barred key, as before. The search adds look-ups, by the logarithm of all starts so far.
- Each such call is 34 bytes longer, and each page of them waits for one look-up.
