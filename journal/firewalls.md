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
