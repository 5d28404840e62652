# Logins: OIDC tokens, client certificates and tokens that only read

## The problem

A trial as a bank's operator found that apps had only static secrets, that every token could make calls, and that the Go client could
neither renew a token nor pass a proxy that ends TLS. Gateways and nodes of 0.6.0 stay in service during an upgrade, and a gateway of
0.6.0 serves a ledger under any later rules: it decodes the registry, and drops the fields that it does not know.

## Keeping a limited token from an earlier gateway

| Option | Result |
|---|---|
| A field `read_only` beside the secret's hash | An earlier gateway drops the field. The broker would still refuse calls and votes, but offers and uploads would be served. |
| Empty `services`, and a new list `reads` | It gives nothing away. But reading that gateway's code showed that `Outcomes` then streams nothing while its cursor moves on. An app that failed over to it would silently miss outcomes. |
| The token's `hash` is SHA-512/256 of a `login` (chosen) | An earlier gateway looks tokens up by SHA-256, so no text reaches this one. Run against the 0.6.0 binary, it answers "not registered", and serves other tokens as before. |

The same form holds an OIDC subject and a certificate's name, so batches, the token fence and the record of who made a call are unchanged.
The broker has two new lines. A login could have worked under rules 6 as a bare hash, but then no second approver could read what they approve.

## Where trust is set

Issuers and authorities are a gateway's settings, and the mapping is the ledger's. With the issuer taken from the registry alone, an admin's
change would make every gateway dial a new host, and no mistake could be reported at a start. A login names its issuer, so a gateway that is given a second one does not merge their subjects.

## The issuer's keys

go-oidc checks tokens, but its remote key set is not used. It fetches for every token with a bad signature, so any stranger could turn a gateway on the issuer. It keeps a withdrawn
key until some token misses. And its error does not tell a forgery from an outage, where one is final and the other must send the app elsewhere.
Ferry's fetches are a second apart and shared. A bad signature is final only after a fetch that began later than the request.

## Expiry

A stream ends with its credential. Passing a renewed token inside each kind of stream would save one reconnection for each token's life, at the price of a field in every stream and
in every client. Reconnection is what clients must get right anyway. The failure is `BAD_TOKEN`, so HTTP clients see 401, with `RETRY_SAME_KEY`, so the Go client stays at its gateway.

A certificate belongs to a connection, so a refusal carries `Connection: close`. That makes any client shake hands again, and needs no code in Ferry's own.

A call stream keeps the token that opened it. If that secret is replaced and then revoked, the ledger refuses the calls that were on their way, and for good.
The client therefore sends them again if its source has a later token than the stream's.

## Not built

Revocation lists, rights by group or scope, opaque tokens by introspection, and tokens that are bound to a certificate.
