# Another member's lists of handovers took a node to gigabytes

An independent tester, a model, published a record of 100 nodes, left a list of 1 MiB under each key, and asked for attestations 500 times
at once. Each question read every list and kept 60 KiB of each, for a charge of 256 KiB. The node passed 2 GiB.

One ledger's questions now take turns, and stop reading when the answer is full. The charge follows the longest list that the node holds,
up to 3.75 MiB. A fixed charge of 1 MiB still let the node reach 449 MiB, and one of 4 MiB would let only 32 honest nodes ask at once after
a network's cold start. That is now the cost only once some list has 60 KiB. `TestAMembersListsMakeNoLargerAnswerThanIsChargedFor` shows it.
