# Repeating a removal failed

An independent tester, a model, ran each removal twice. Four kinds exited 1, since each looked for the name in a list that its first run had edited.

Reporting "already so" for any name would let a typing mistake pass for a revocation. So a command that finds its entry notes that in `network.records/removed` before it sends anything, and a later run accepts a name that is noted there.

A repeat on another machine is still refused as a mistake. See `TestEveryRemovalCanBeRepeatedButNotMistyped`.
