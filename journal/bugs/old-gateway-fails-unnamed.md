# A gateway that was left out of an upgrade failed requests, and nothing named it

An independent tester, a model, raised a ledger's rules while its gateway ran 0.6.0. A peer attached a document to one result. That gateway could then list no call of another service that had ended in the same block, and `doctor` found nothing.

**Cause.** The old gateway gives up a block's whole section of outcomes at a flag that it does not know. A gateway's health check had a header for its rules, which had stayed at 5, and `doctor` no longer read it.

**Fix.** The header now has the newest rules, and `doctor` names one that is older than its ledger's rules. The old program cannot be mended, and the blocks of rules 7 cannot change, so its requests still fail until it is restarted on the new release.
One that says less counts as knowing rules 7. So a gateway of 0.6.0 is named only under rules 8.

`TestTheLastRelease/serves_under_the_newest_rules` shows it.
