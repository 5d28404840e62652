# A drop that was approved too late reported success

An independent tester, a model, found it with real processes. `contract drop` was approved after the activation's block. Both commands succeeded, and the faulty module ran.

The broker took a drop of nothing, and the approver repeated no check. The approver and the command now look, under any rules, and from rules 8 the broker refuses such a drop too.
A drop that finds nothing staged is "already so" only if the contract's last change was a drop. The approver of an activation also asks the nodes again, as for an upgrade. It costs a block and a read.

`TestG1ADropCannotBeApprovedOnceItsModuleIsActive` and `TestG1TheApproverOfAnActivationAsksTheNodesAgain` fail without the fix.
