# A withdrawn endorsement admitted a newcomer

An independent tester, a model, had one endorser withdraw, and another then endorse, while a ledger that needed both was down. On its return it admitted the newcomer.

The ledger took the second record first.

An endorser's record now lists the numbers of the records that its ledger had. Under rules 6 its word does not count together with one from an earlier record. A withdrawal that had not reached the second endorser still comes too late. The list costs about 20 bytes for each member that has published.

The story "withdrawal that comes late" in `broker/golden` fails without the fix.
