# A Sender's order, when a key has a call already

Each call of a `Sender` names the one before it in `after`. That orders a pipeline by induction: if a call is saved, its `after`
was met, and so on back. The induction fails at a key that has a call already. It meets its follower's `after` at once, whatever
became of the calls before it. The client cannot tell such a key by itself, since an earlier process may have sent it.

| Option | Why not |
|---|---|
| The ledger checks a resend's `after` | The follower names the resent key, which is saved, so it passes all the same. And a refusal would hide a saved call. |
| The ledger remembers a resend's unmet `after` | It never sees a resend that the gateway refused or lost. |
| `after` must be the pair's last call | Two senders on one pair would refuse each other. |
| Wait for all earlier answers behind each supplied key | Two calls for each wait for finality. |
| Remember the keys that this Sender has sent | It grows for ever, and misses an earlier process's. |
| **Look each supplied key up before its follower goes** | Chosen. It needs nothing of the ledger's rules or the gateway's version. |

A call goes out if the one before it has an unused key, or is first in a chain with nothing failed before it. A call whose own key is
used goes at once, since it saves nothing, so a replay of a long queue is as quick as before. If a look-up fails, the follower waits
for the earlier answers. Keys that the client makes need no look-up.

A look-up does not see an attempt that is still on its way. The client's own are covered: it knows its unanswered keys. For those that
it gave up, and an earlier process's, look-ups begin only after a block has answered a later attempt, since a gateway submits a
service's calls in order.

The first version looked each key up once. But a chain may wait out backpressure for minutes, in which a second consumer of the same queue may save one of its keys.
So a look-up holds only until the chain next goes back.

What remains is another process whose attempt under one of the keys has no final block at the look-up, and is saved before the follower, in another order than this
Sender's. No read can see that attempt. Closing it needs the ledger to know which attempt a follower means, and so a new field in operations and in each key's record, or
else a wait for finality at every second call. `TestAKeyThatAnotherProcessIsSavingLetsNoLaterCallPassARefusedOneR7` shows it.

The cost is one `Lookup` for each supplied key that has unanswered calls before it, again at each resend, and one more wait for finality in a client's first burst.
It is large at full rate. `BenchmarkCallStream/100B`, one pair with supplied keys, fell from 161,000 and 190,000 calls a second to 11,400 and 12,900, and a call's cost
at the gateway rose from 5 to over 300 µs. With keys that the client makes it gave 146,000 and 175,000, against 121,000 and 196,000 before. These are two runs of each, in turn, on a
shared machine of 32 cores. Looking many keys up in one request should win most of it back, but needs an addition to the API.
