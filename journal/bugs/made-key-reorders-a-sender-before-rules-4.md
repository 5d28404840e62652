# A key that the client made could break a Sender's order before rules 4

This was a known issue, left by [two](../sender-order.md) [earlier](resend-after-a-failover-reorders-a-sender.md) fixes for what independent testers, models, had found. A `Sender` sends debit, note and release under keys that the
client makes, and the window has no room for the debit. The app sends the note again through another client. The release is then saved before the debit.

To keep such calls fast under older rules, each named its predecessor by key alone, in the hope that nobody else would save that key. The client patched the resends that it could see.

The exemption is deleted, with its patches. A key alone now names only a call whose predecessors are all known to be saved, whoever made the key and under any rules. No block's result changes.

| Tried on paper | Why not |
|---|---|
| Go plain until the app has seen the key | `Key` and a `Wait` that times out give it away at once, while a plain follower may lie in a gateway that is out of reach. |
| Put the predecessor's name into the key, for gateways to enforce | Old gateways would not, and the key of a call behind a refused one could never be saved. |

The cost is large, and ends with `admin upgrade`. Before rules 4 a `Sender` saves two calls on a pair in each wait for finality, where keys of the client's making filled blocks. A made key that waits in its queue
for longer than the key window is refused. Under rules 4 it costs nothing. A program that is built with an earlier client keeps its speed and its fault.
The Cosmos storm ran under old rules, and came to need minutes for its `Sender`'s backlog. It now runs under rules 4, as a new chain does, with the same load and limits.
A second reader found that narrower, so it also runs under the oldest rules at the same rate, spread over 32 lanes. On one lane, a quarter of the rate
left a backlog that outlasted the test's five minutes in one run of two on a busy machine, and few calls met the faults.

`TestAKeyThatTheClientMadeMayBeSentAgainBesideItsSenderR8` now resends through another client under rules 3 too, and `TestAKeyAloneNamesOnlyACallThatIsInItsTurnR7` covers what a lost gateway may hold. Both were seen to fail without the fix.
