# A store that stopped heeding conditions was never probed again

A tester, a model, put a gateway that drops `If-None-Match` before the bucket of a running ledger, and restarted the node. Nothing noticed. A clone and its original then both saved a call under index 3.

The probe ran only when a gate was first opened, and that is noted on the disk. It now runs before each process's first signature. That costs a start nine requests to the store.
A store that changes under a running node is still not noticed until the next start.

`TestAStoreIsProbedAgainAtEachStart` shows it.
