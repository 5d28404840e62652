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
