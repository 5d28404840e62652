# A restored webhook service sold its stock twice

A tester, a model, had the example's service accept an order for all its stock, and held that vote up in a gateway that was cut off. It put the service's data back, and started the connector with `--from-block`.
The service accepted a second order, the cut ended, and both were executed. That took five runs of five.

**Cause.** The connector read its replay's last block while the lost copy was still in the crew, with half of the pairs. The PostgreSQL connector had been [mended for that](../late-proofs.md), and this one had not.

**Fix.** Both now send `Disband` before they read how far to catch up. The webhook connector does so at a start with `--from-block`, and at one with no cursor: a service whose only past is a vote on its way needs no flag.
The PostgreSQL connector no longer goes on if its gateway lacks that request, since every gateway beside this release has it.

**Cost.** Such a start waits for one or two blocks, and makes the live copies join again.

**Test.** `TestNoVoteOfALostServiceCountsAfterAStartFromABlock`.
