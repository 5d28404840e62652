# Failing pairs took all of three connections

An independent tester, a model, ran a webhook connector with `--connections 3`, six lanes that hung and three that failed slowly. A sound pair's calls took up to 7.6 s, against 0.3 s with four connections.

Each of the [three kinds of failing pair](one-503-shuts-a-pair-out.md) has a quarter of the connections, and at least one. Together they now leave one, which changes nothing from four on.
With two or three, a pair that has failed once may wait for one that hangs. See `TestFailingPairsLeaveOneOfAFewConnections`.
