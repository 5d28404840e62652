# A validator that had missed a replacement kept its ledger halted

An independent tester, a model, found it. One validator was down while another was replaced. When it came back, three of four ran with all their data, and made no block.

**Cause.** It could learn of the new node only from siblings that answer clients, and those waited for it to make their quorum.

**Fix.** When one of its nodes gives no answer, a node or gateway asks them all for the records in their stores. Nodes of the fifth release answer that too. A record counts on the same terms as before. **Cost:** none. I first added that as a second round of requests, which broke the bound on dialling a ledger that is down.

**Test.** `TestANodeLearnsOfANewSiblingFromNodesThatLackAQuorum`.
