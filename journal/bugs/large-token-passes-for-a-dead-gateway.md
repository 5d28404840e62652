# A large OIDC token passed for a dead gateway

An independent tester, a model, found it with an account in 400 groups. Go's HTTP/2 server closes a connection whose headers pass its limit, and says only `COMPRESSION_ERROR`.

The limit bounds what a stranger can make a gateway hold, so it stays, as 16 KiB for the token itself. The Go client now checks each token against it, and names the size. Clients in other languages still see a closed connection, and the manual states the limit. `TestATokenUpToTheLimitIsTakenAndALargerOneIsNamed` shows both sides of it.
