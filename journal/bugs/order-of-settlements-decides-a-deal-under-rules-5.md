# Under rules 5, the order of settlements still decided a deal

A review of the journal by a model found that [the order](order-of-settlements-decides-a-deal.md) and [the interruption](cut-short-settlement-refunds-a-deal.md) of settlements were mended only for rules 6.

**Cause.** Under rules 5 a committing deal whose legs are all gone ends as the last file says, and `settlement apply` sent that file.

**Fix.** Under rules 5 the command refuses a file while the ledger has a committing deal with that peer whose legs are all gone or suspended. So it takes no deal's last leg away under those rules.
A suspended leg counts because two files can wait for approvals at once, when neither peer is gone.

**Cost.** Such a survivor must move to rules 6 first, even if the files agree. The last release's command does not refuse.

**Tests.** `TestR29UnderRules5TheLastSettlementDoesNotDecideADeal` and `TestR29UnderRules5NoTwoSettlementsOfADealsLastLegsAreUnderWay`.
