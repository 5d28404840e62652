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
| Look each supplied key up before its follower goes | Built, and deleted. No read sees another process's attempt that is still waiting for its block, or one that comes later. It also took one pair from about 170,000 calls a second to 12,000. |
| A random name for each pass of a chain, in the operation and the key's record | It needs a new operation, which old gateways cannot make. |
| **A follower names its predecessor's `after` too** | Chosen. |

From rules 4 a key's record keeps 8 bytes of the hash of the `after` that its call was saved with. A *strict* `after` is that hash and the key. If it is met, the call before was saved with a strict
`after` that was met, and so on back to a call whose predecessors the client knows to be saved. The induction holds whichever process saved each call.

It travels in the field that exists, under a prefix that no key can have, and [a long key goes by its hash](bugs/long-keys-save-two-calls-a-block.md). So old gateways carry it, and older rules refuse it as unmet, which is safe. A refused follower is sent again when the calls before it
have their answers, and names none of them then. That one path serves a used key and older rules. Such a refusal shrinks the chain's window as backpressure does.

Under older rules that is two calls for each wait for finality, which no client can better: a call names one key, and only the first unanswered one is sure to be saved in its turn. Keys that
the client makes were at first exempt, and [that broke the order](bugs/made-key-reorders-a-sender-before-rules-4.md).

The cost is 8 bytes in the record of each key that names an `after`, and one more wait for finality where a new key follows a used one.
