# A client kept a login that had been refused

Three testers, all models, found one fault in three ways. An issuer withdrew its signing key, and a connector with client credentials exited without asking for a new token. A cache overstated a token's life, and a connector showed it for half an hour after its end.
A certificate's files were replaced and the old name shut out, and the connector exited with the new certificate on its disk.

**Cause.** After a refusal the client looked only for a token that had been renewed by the clock. Its source never heard of the refusal, and a connection keeps the certificate that it began with.

**Fix.** Every `BAD_TOKEN` has the client get its login anew: the issuer is asked again, or the certificate is read again and its connections are closed. It tries again if it then has another.
An issuer gives another token each time, so that is done once in 10 s at most, and a login that no renewal mends is still refused.

**Cost.** Such a login costs one more request to its issuer.

**Tests.** `TestAClientAsksItsIssuerAgainOnceItsTokenIsRefusedN4` and `TestAClientShowsItsNewCertificateOnceTheOldOneIsRefusedN4`.
