# A certificate for the gateway's own name was silently withheld

An independent tester, a model, gave a gateway a `--certificate` for its host in the network file. Browsers got it. curl and grpcurl got the self-signed one, and neither the log nor the manual said so.

No default can serve everyone. `curl --cacert gateway.pem`, `curl --pinnedpubkey` and a curl that trusts an authority send the same hello, and a handshake proves one key.

| Option | Why not |
|---|---|
| Serve the ordinary certificate at every name that it covers | Clients that follow the manual and trust the gateway's own would fail at the upgrade. |
| Refuse to start | A gateway with one name, for browsers and for such clients, works today. |
| One chain for both kinds | The gateway's certificate is no authority, and a pinned key must be the leaf's. |

So the default stays, and `--prefer-certificate` makes the other choice. Without it, the gateway logs the names at which it withholds the certificate, at its start and at each renewal.
IP addresses in a certificate were ignored in the same way, and are treated alike. Ferry's own clients say in their hello that they pin, and work either way.
