# Two ledgers that booted with an empty node each waited for each other

An independent tester, a model, found it with real processes. In each ledger three of four validators came back from a loss of power, one with an empty disk. Neither made
another block. The third release, which waits for no peer, went on.

A node that waits for a peer sends its siblings no report, and only a report sent a node off to copy. So each empty node stayed without a state, and told the other ledger
that it was unsure. That ledger needed three answers.

A node with no state that has been shown a later block now copies after 1.5 s, unless a sibling offers that block. A copy is confirmed by enough nodes whoever prompted it.

Letting a searching node report would have had its siblings take its word before it had heard the peers. My first rule timed the 1.5 s from the proof, and would have looped
on a last block that lacks signatures and cannot be copied. It is timed from each ballot.

`TestTwoLedgersBootWithOneNodeOffAndOneEmptyEach` and the last script in `decide/testdata/start.txt` show it.
