# A node that missed an upgrade crashed, in place of saying what to install

An independent tester, a model, repeated [the second release's case](second-release-node-panics-after-upgrade.md) with the fourth release and rules 5. The node copied
its siblings' state, and panicked as it closed its store.

A node loaded a copied state into its host before it asked whether it had that state's rules. Rules 5 made a route's record longer, so the load failed halfway and
left two snapshots open. The test of this promise had passed because its made-up next rules changed no record. They now do, and a node checks the rules first.

The fourth release cannot be mended. So `admin upgrade` again leaves out only a node that answers, when it takes a ledger past rules 4. That check had been deleted with rules 2.
An empty or old disk that is started on the fourth release afterwards still crashes so.

**Cost:** a ledger under rules 4 must start, replace or remove a silent node before it upgrades.

`TestAMemberUpgradesAloneUnderLoad`, `TestTheLastRelease/is_told_what_to_install` and `TestALedgerWithADeadMachineLeavesRules4OnceThatIsReplaced` were seen to fail without the changes.
