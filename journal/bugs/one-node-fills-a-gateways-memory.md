# One node filled a gateway's memory with a false block

An independent tester, a model, had a node send 1 GiB of pieces on a quiet ledger. The gateway gathered up to 4 GiB before any check, and grew to 3 GiB.

A client now takes at most 64 MiB more of a block from one node than enough seats have sent. So a larger block is read from several nodes, and costs its bytes that many times.

`TestOneNodeCannotMakeAClientHoldMuchMoreThanTheTrueBlock` and `TestANodesPiecesWaitUntilAnotherNodeBearsTheirSizeOut` show it.
