# Calls stalled while their connector waited

Two testers, both models, had sound calls rolled back as `stalled`. With 256 lanes and a `reserve` of 3 s, 109 to 112 stalled while they queued for one of 16 connections. On a ledger with 15 to 25 s of finality, one stalled after a crash of the database that lasted a second.

**Cause.** A run counted as in hand from when `Vote` got it, whatever the connector then waited for. After the crash that was the check for a restore, which takes two withdrawals in turn.
Each of those also lost its first 10 s, since the client began every request with its least patience.

**Fix.** A run's clock stops during a wait of Ferry's own making: for a connection on a first try, and for the check. The heartbeat's list of hands already tells the gateway each run's time, so no message changes. Connectors use only the public client, which therefore has `Untimed`.
A request that waits for a block now begins with the patience that the last one needed.

That was enough at 18 s of finality, but one call of 25 still stalled at 25 s: the copy joined only after `Disband`, and so showed no sign of work for two finalities. It now joins after 2 s at the latest.

**Cost.** A call behind pairs that hang now waits for its turn, up to its deadline, where it used to stall.

**Tests.** `TestACallDoesNotStallWhileItWaitsForAConnectionW5`, `TestACallDoesNotStallWhileItsCopyChecksForARestore`, `TestACopyIsAtWorkBeforeASlowLedgerHasBarredOldVotes` and `TestOnlyAClientsFirstRequestToASlowLedgerIsGivenUp`.
