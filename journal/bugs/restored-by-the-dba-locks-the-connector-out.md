# An upgrade by the superuser locked the connector out

An independent tester, a model, ran `--restored` as the superuser on a dump of the fifth release. The new tables were the superuser's, and the connector exited.

Every upgrade now takes the role that owns `ferry.version`.
`TestAnUpgradeByTheSuperuserLeavesTheSchemaToItsOwner` shows it.
