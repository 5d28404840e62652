# Many slow Send handlers that began together held up their ledger

Open. An independent tester, a model, had forty services whose `Send` takes 50 ms begin at once. A quiet service's calls took 10 s on a simulated ledger and up to 20 s on CometBFT, with blocks of 200 ms. With one such service they took 0.6 s.

A limit on `Send` refuses calls, so each service gets none until eight of its own runs have been long. Forty of them have 320 runs first. A node forgets this when it restarts.

I tried letting them share the proof: after eight long runs of unproved services in one block, one long run did for each. That passed the test below. But of forty quick services whose first run took 20 ms, the next block then refused 627 calls of 800.
That is worse than a delay that comes once, so I left it out, and this costs nothing.

`TestManySendsThatProveSlowAtOnceCostAFewBlocks` shows it, as an expected failure.
