# A seed of the engine simulation did not always replay

A model saw `TestASeedReplaysItsWholeTrace` fail three runs of five on a very busy machine, at the line where handlers turn slow. The [stopwatch](starved-machine-misjudges-handlers.md)
reads its thread's CPU clock and state from the kernel, which no seed decides.

The seeded build now answers both: a simulated handler sleeps, and uses no CPU. The test and its seeds are unchanged, and the product pays nothing.
