# A program that did something before `node.Main` lost its queries

An independent tester, a model, built a node whose `main` first opened a port of its own, and one that first took 4 s. The third release answered their queries. With
[queries in child processes](bug-handlers-and-queries-that-never-return.md), every one was `UNAVAILABLE`, for good.

A child runs `main` again. The first kind exits at the port that its node has. The second was killed when its request's 3 s ended, which another change had already mended: a child now has 30 s.

A child cannot skip that part, since `main` is where the contracts come from. So if a node's first child exits by itself or never gets to `Main`, the node warns and runs queries in its own process, as the
third release did: two at a time for each service, and an overflow ends the node. Unlike that release, it does not remember the fatal input. Once a child has started, a later failure is taken for the machine's,
and the node keeps trying, so a shortage of memory does not take the protection away.

What comes before `Main` still runs again. The tester also read that a child had no arguments, so a program that builds its contracts from its own flags would answer with other settings.
A child now gets the arguments that the program began with, and is told apart by its environment. `TestAnotherProcessHasTheProgramsArguments` fails without that.

The ledger's systemd unit now has `OOMPolicy=continue`, since by default a child that is killed for memory stops the whole unit. That is from systemd's defaults, and was not run.

`TestAProgramThatCannotRunTwiceAnswersItsQueriesItself` fails without the fix, and `TestAProgramThatHasRunTwiceNeverAnswersItsQueriesItself` holds the other side.
