# An approver did not check an upgrade

A reviewer, a model, found it by reading. An upgrade could be approved after nodes had stopped or gone back to an older build, which could halt the ledger. A call-off that was approved too late was logged as made.

`admin approve` now repeats the proposer's checks. The change does not say which nodes were left behind, so an approver must name them with `--without` too.

`TestG1AnApproverChecksAnUpgradeAgain` and `TestG1AnUpgradeThatHasTakenEffectIsNotCalledOff` in `internal/ops/cli` show it.
