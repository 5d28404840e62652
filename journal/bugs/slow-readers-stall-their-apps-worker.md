# An app's slow readers stalled its own worker

An independent tester, a model, had one client work off a backlog of large outcomes on 20 streams, beside a worker. The worker got no offer, and sound calls were rolled back as stalled. Release 0.7.0 had no such fault.

**Cause.** The gateway's new account of memory had one share for a token. Its streams filled that with blocks, and offers waited for room.

**Fix.** Outcomes, logs, listings and proofs have a share of their own. A first fix counted verdicts among those, and the worker still stalled, since it reads them.

**Cost.** One token can hold three quarters of the account, and not a half. By reading, a dozen workers of one client that all replay large verdicts slowly could still hold up another.

**Test.** `TestUnreadStreamsWaitWithinTheirTokensMemoryAndMissNothing`.
