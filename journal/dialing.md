# One dialer

A model recreated public bug reports on 56d5d291. One silent name server kept a restarted gateway from its ledger for good. A silent first host cost the PostgreSQL connector 45 s, which stalled calls.
A webhook's name could move and never be followed. The ledger's client, the validators' mesh, the archive and both connectors each dialled in their own way, and each had some of these faults.

## Names

A look-up counted against the 3 s that a peer may be silent, and the system's resolver gives each name server 5 s.

| Option | Judgement |
|---|---|
| A longer timeout for the dial | With 12 s the gateway came back, but commands have short deadlines of their own and still failed. A dead peer would also take four times as long to find. |
| Let the look-up finish apart from the dial, and keep its answer | Built. It is enough for a process that runs on, but a command pays the 5 s at each start. |
| Also ask the next name server after 250 ms | Built. The standard resolver has no such setting, so the further look-ups use one whose dial fails at once for the first servers. |
| Keep answers for their time to live | Not built. The standard resolver does not give it, and connections are rare enough to ask each time. |

Only the system's own look-up may say that a name does not exist. A second server may not know a company's inner names, and its "no" would otherwise win whenever the first is slow.

## Addresses

A name's addresses race, each 250 ms after the one before. Remembering the good one would save that wait, but would undo a name server's balancing, so it was not built.

A TCP connection does not show which PostgreSQL server is the primary. There whole sessions race, with the same function, and the pools go to the winner's host.

## Kept connections

Closing idle connections after a bad answer was enough for the test. But a connection of HTTP/2 that all pairs share is never idle. So new requests move to a new transport once the old one is a minute old,
or 5 s old after a failure. That costs a handshake a minute for each connection in use, and twelve while one pair keeps failing.
