# A replaced node answered as a witness, and took the front from its successor

A tester, a model, restored the smallest member behind a front while its old site was cut off. That site came back. The two nodes had one key, and took the front's place from each other ten times a second.
If the old one could not reach the bucket, it told a peer that had been put back that it had seen no later block, and the peer denied a settled call. If it had read its stop, a relay that reached it stayed there, and no call crossed.

The fence covered what a node says of its own calls, and not what it says of other ledgers. A fenced node now checks its gate before it denies a later block, and callers that come together share one check. The frequent question about settlements goes by the last look, for 15 s.
A node that has lost its place at a front takes it again only while that look holds, and meanwhile hangs up on its callers.

So while a ledger's bucket is out of reach, it is no witness for a peer's cold start, and its old calls wait at their destinations. A node with no fence cannot tell that it was replaced.

`TestANodeThatCannotReadItsGateIsNoWitness` and `TestANodeThatIsOutOfOfficeLeavesItsPlaceAndItsCallersToItsSuccessor` show it.
