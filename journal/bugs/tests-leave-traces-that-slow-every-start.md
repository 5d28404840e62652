# Tests left traces that slowed every later start

Two runs of CI failed because nodes took 20 to 45 s to start. Our first guess was a busy disk. The threads were in fact waiting to list one directory.

**Cause.** Each node that a test ran left two files in the machine's memory, and each start lists that directory several times. After two hours of tests it had 42,000.

**Fix.** Each package that uses `testnet.Main` has a memory directory of its own, which goes when its tests end. Nodes still list theirs, so a machine that runs thousands of other networks without a boot will be slow in the same way.

**Test.** None asserts it. `harness/runaway`, which starts the most nodes at once, showed it.
