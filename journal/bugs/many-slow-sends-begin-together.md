# Many slow Send handlers that began together held up their ledger

An independent tester, a model, had forty services whose `Send` takes 50 ms begin at once. A quiet service's calls took 10 s on a simulated ledger and up to 20 s on CometBFT, with blocks of 200 ms. With one such service they took 0.6 s.

A limit on `Send` refuses calls, so each service gets none until eight of its own runs have been long. Forty of them have 320 runs first. A node forgets this when it restarts.

I tried letting them share the proof: after eight long runs of unproved services in one block, one long run did for each. That passed the test below. But of forty quick services whose first run took 20 ms, the next block then refused 627 calls of 800.
That was worse than a delay that comes once.

What tells the two apart is the second run. Once four unproved services have each had two long runs and no other in a block, one long run does for each of the rest. Forty then have 44 runs first if their calls are mixed, and 68 if each service's come together. Handlers that sleep have one more each, since a first wait passes for a pause.
On CometBFT a block's limits are fixed before it runs, and four new cuts found only a few services each. So a block that is cut again for a slow `Send` gives three runs to each that has never run.
A quick service whose only run so far was long is limited with them, until its average falls. Its refusals are backpressure.

`TestManySendsThatProveSlowAtOnceCostAFewBlocks` shows it, and `TestManyQuickSendsWhoseFirstRunsAreLongAreNotRefused` guards against the first attempt.
