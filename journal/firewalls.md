# Members behind firewalls

A model that tried Ferry as a bank's operator found that nodes and relays ignored proxies, that one address served insiders and strangers alike, and that two members with no open port could not call each other.

## The proxy

It is in the [one dialer](dialing.md), so no link can be forgotten. The tunnel is the proxy's own socket, whose answer is read a byte at a time. All of the transport's tuning therefore still applies.

| Option | Judgement |
|---|---|
| `HTTPS_PROXY` | Not built. Machines have it set for the bucket, which always heeded it. An upgrade would have sent their validators' votes through the proxy. |
| `FERRY_PROXY`, with the usual grammar of exceptions | Built. The library that matches exceptions passes over a malformed one, so they are checked first. |
| TLS to the proxy | Not built. It hides the socket, and what passes is TLS already. Only the proxy's password is exposed. |

`settlement sign` takes a refused connection as a sign that a ledger is gone. A proxy that is down, or forbids the port, would have looked the same, so the dialer tells those apart from a proxy that tried.

## Inner addresses

| Option | Judgement |
|---|---|
| A field `inner_address`, published in records | Not built, though a new node would have needed no edit. `member join` and `member add` copy other members' entries into one's own file, and apps of 0.6.0 refuse a field that they do not know. One bank's setting would have broken its peers' apps. Each machine would also have had to guess, from its keys, whether it is inside. |
| Dial both, and take the first | Not built. Strangers would dial private addresses, and a gateway could land on the outer path unnoticed. |
| A file beside the network file | Built. Having it puts a machine inside, and nothing on the wire changes. A mistake in it needs no ledger to correct it. |

The outer port does not refuse gateways or admins. A machine that lacks the file therefore still works, as one of 0.6.0 must during an upgrade.

## The front

| Question | Built | Not built |
|---|---|---|
| Which node is a caller for? | Each node has a port. | One port and SNI. Callers of 0.6.0 send no name. |
| How do callers reach the node? | It dials back for each, with a ticket that is good once. It then has a real socket, so side connections, dozing and pacing work as before. A new connection costs about two more round trips between node and front. | One connection with streams in it. A document would hold up calls, and a long link would be back to one TCP window. |
| How does a node prove its key? | By a TLS handshake that the front ends, with a key that the front makes up at its start. | A signed challenge. A proxy or a false front could pass the real front's challenge on, and keep the place. |
| Where does it attach? | At its own port, by ALPN. That is one address and one firewall rule. | A port for attaching. |
| Is the port closed while no node is attached? | No. `settlement sign` then errs on the safe side, and another program cannot take the port. | |

A front cannot tell a member from a stranger, since TLS 1.3 hides certificates. If it closed the oldest connection when full, a stranger could cut every relay. If it refused the newest, a stranger could keep them all out.
So the node, which can tell, keeps at most 1,024 idle ones, and the front has room for more than that. That left one hole. A stranger who reads nothing blocks the front's write, and the front then never sees that the node has closed.
Such a caller now counts as idle at the front.

`BenchmarkFront` echoes over TLS on loopback. These are the ranges of three runs on four cores of a machine with a load of 60. No link with a real delay was measured.

| | Direct | Through a front |
|---|---|---|
| A new connection | 1.41 to 1.58 ms | 1.82 to 1.88 ms |
| A round trip | 21 to 23 µs | 40 to 41 µs |
| Bulk, each way at once | 534 to 592 MB/s | 398 to 497 MB/s |

In one run, a network made by 0.6.0 had one member upgraded and moved behind a front while it ran. The other stayed on 0.6.0. Calls went both ways, and both doctors found nothing.
A stranger then opened 8,604 connections in 25 s and held them: a third silent, a third with most of a hello, and a third with a whole handshake. The front levelled off at 3,087 open files, and its peak memory went from 80 to 217 MiB.
Twenty calls and twenty runs of the other member's `doctor`, which dials afresh, all succeeded meanwhile.
