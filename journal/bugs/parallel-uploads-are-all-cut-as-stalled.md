# Uploads that shared a link were all cut as stalled

An independent tester, a model, sent 200 calls of 200 kB at once over 10 Mbit/s. The link needs 34 s for them, and a sixth were saved in 105 s. Each request had 6 kB/s, the server asked 16 KiB/s of each, and the resends met the same end.

| Judge | Why not |
|---|---|
| Each request, with a lower floor | It only moves the limit. |
| The connection, as `ferry/1` does | HTTP/1.1 has a connection for each request. And a dead request on a busy connection would last for ever. |
| The whole server | Anyone's traffic would excuse a stranger's silence. |

Now all requests from one address are one link. A message is held to the old rule twice: with the link's bytes against the whole time, and with its own bytes against a clock that runs at 1/n while n messages are awaited.
The first ends a client that stops or drips on every request in 10 s, as before. The second ends one dead request among live ones. For a message that is alone, both are the old rule.

Dead requests on a busy link slow each other's clocks, and look just like requests that wait their turn. So no pause may pass 5 minutes. What they hold meanwhile is bounded as before, by the token's share or the strangers' toll.

The tester's case now saves all 200 in 34 s with no failed attempt, and sends 41.9 MB for 40 MB. That is the link's own limit, on a busy machine.

**Cost:** a lock of the address before and after each read of a body, and a map entry while it has a request. We did not measure it.

**Left:** many addresses behind one narrow link at the gateway's end were still judged apart, until [later](uploads-from-many-addresses-are-all-cut.md). The Go client sends its calls in order on one stream, and doubles its patience, so we left it alone.
