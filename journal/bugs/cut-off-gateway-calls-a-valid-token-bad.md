# A cut-off gateway called a valid token bad, so clients never tried the next

An independent tester, a model, made one token and widened another while the first of two gateways was cut off. It answered `BAD_TOKEN` and `NOT_PERMITTED`, never to be retried.

Both refusals rest on the registry, which was stale. So does "no such service". Each is now given only after the gateway has asked its ledger for its height and followed it that
far, and is `UNAVAILABLE` otherwise. That also ends the race in which a sound gateway refused a token a few milliseconds after its admin had heard that it was final.

It costs such a refusal a read of the ledger. Requests share those, which are 10 ms apart at least, since anyone can send a wrong token.

`TestACutOffGatewayRefusesNothingForGoodByItsRegistry` shows it.
