# Refusals that nobody read took a node's or a gateway's memory

An independent tester, a model, made 4,000 HTTP/2 requests on each connection, with no key or token, and gave no window for the answers.
Sixteen connections took 2 GiB. The server writes the end of an answer after its handler has returned, and [the account](../callers-accounts.md)
was refunded at that return. A refusal for want of room was free, and waited too. A gateway had no account.

The refund now waits for the stream to close. Only the deprecated `CloseNotify` tells of that: the request's context ends earlier. A flush
in the handler would split gRPC's answers that are only trailers, and a write deadline bounds the time but not the amount. A refusal for
want of room has no body or header, so it never waits. A gateway charges 64 KiB for each request without a valid token, and drops the rest
of its body when the answer begins.

The costs: a gateway hashes a token twice, and over 2,048 tokenless requests at once get a bare 503 or lose their connection. Requests
with a valid token have [another bound](app-that-reads-nothing-fills-its-gateway.md). `TestAStrangerIsChargedUntilItHasReadItsRefusal` shows it.
