# Repeating `token create` destroyed the secret, and said "already so"

An independent tester, a model, interrupted the command while its block awaited finality. The second run saw no token and overwrote the file, and the ledger kept the first hash.

There were two causes. The secret was written straight to its file, and is now proposed beside it and renamed once final, as an admin key is. And on a ledger of one node the admin read the
registry without first waiting for its own earlier changes. That also let `token remove` report "already so" for a token that was registered a moment later, as a second tester found too. The wait now applies to every ledger.
A file that does not hold the registered token is an error.

Reusing the file itself was the first idea, and would bring back a secret that was revoked from another machine.

Each change to a one-node ledger takes a block more. See `TestATokenThatWasCutShortWorksOnceItIsCreatedAgain` and `TestATokenThatWasCutShortStaysRemoved`.
