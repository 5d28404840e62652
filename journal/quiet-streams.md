# Quiet streams, and waits

## Behind nginx

A gateway of a ledger with no empty blocks stood behind Debian's nginx with default timeouts, for 85 s, one run each.

| Stream | Before | With heartbeats |
|---|---|---|
| JSON `Outcomes` and `Offers`, Connect `Verdicts`, by `proxy_pass` | No byte for 60 s, then closed | First byte within 30 ms, and open at the end |
| gRPC `Outcomes` and `Offers`, by `grpc_pass` | Open at the end | The same |
| `CallStream` that sends an empty request every 22 s | Closed after 66 s | Open at the end |
| `CallStream` that sends nothing | Not measured | Open at the end |

Two guesses were wrong. gRPC's server streams were expected to die, and did not, most likely because nginx counts the gateway's pings.
And a heartbeat alone would not have been enough: nginx held back even the first response, so streams now carry `X-Accel-Buffering: no`.

A heartbeat is a response like the stream's first, which every client already meets after a failover. A new field or an empty line would
have needed new clients. One interceptor serves all streams, and sends under the handler's lock, so a cursor never goes back.

A `Call` or `Lookup` that waits has no heartbeat: a unary answer cannot begin before its status is known. Ending the wait after 50 s would
break programs that have no proxy, to turn a proxy's error into one that asks for the same retry.

## The other links

These were read, and only the Cosmos link's fix was run.

| Link | When quiet | Deadline | Between tries |
|---|---|---|---|
| Go client to gateway | pings after 2 s | 10 s, doubling | 10 ms to 1 s |
| gateway, relay, admin or node to a ledger | pings within 25 s | the ping's, and the caller's | doubling; keys are asked for every 500 ms |
| validator to validator | pings | 4 s | 250 ms, left as it is since a returning validator is urgent |
| console | polls | the page's | a pause after a failure |
| adapter to chain | polls | 5 or 10 s | was 200 ms, now doubling to 1.6 s |
| Python and TypeScript examples | heartbeats | 40 s; pings | were fixed, now doubling |
| curl example | | had none, now 50 s | curl's own |

The adapter's gRPC connection had a deadline on each request and none on itself, so one that a middlebox had forgotten stayed in use.
It now pings.
