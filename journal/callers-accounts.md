# Each caller has an account, and strangers share one

A node used to bound one message and one connection, and nothing bounded a caller. Now `Host.Claim` says, from the TLS key and the method
alone, how large a request may be and what it is charged. The transport asks when a call opens, before it reads a byte of it, and refunds
when the answer has been written and no message is half read. It sits in the server and not in a handler, so it covers services that are
added later, and both formats.

| Choice | Why |
|---|---|
| A fixed charge for each method | An answer's size is known only once it is built. |
| Over budget, close the connection with the most requests, or refuse if that is the caller's own | A refusal alone would let a relay's dead connections lock it out for a minute, and one stranger lock out all others. Waiting needs a queue, which is memory too. |
| Gateways and the admin are not charged | The fault model trusts them. |
| Other members' nodes and gateways are strangers | A record may list 200 keys, which would be 200 accounts. |

Pongs and refusals belong to no call. A connection's reader stops once 16 KiB of them are unread.

A stranger's call is cut short only by a flood that turns the whole account over while it lasts. [Going by bytes](bugs/stranger-keeps-member-fetch-out.md) was worse.
Over HTTP [the refund waits for the stream to close](bugs/unread-refusals-exhaust-memory.md), and a gateway charges requests without a token too.
