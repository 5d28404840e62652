# A program that did something before `node.Main` lost its queries

An independent tester, a model, built a node whose `main` first opened a port of its own, and one that first took 4 s. The third release answered their queries. With
[queries in child processes](handlers-and-queries-that-never-return.md), every one was `UNAVAILABLE`, for good.

A child runs `main` again. The first kind exits at the port that its node has. The second was killed when its request's 3 s ended, which another change had already mended: a child now has 30 s.

A child cannot skip that part, since `main` is where the contracts come from. A node whose first child never got to `Main` was made to run queries itself. The tester also read that a
child had no arguments, so that contracts built from a program's own flags would answer with other settings, and children were given the node's.

Neither kept `main` from running twice. The child processes were then undone, which ends this bug, and its tests went with them.
