# Nodes could open the admins' signer

A tester, a model, read that every instance of the signer's unit has the group `ferry`. A node on the same machine could then sign as an admin.

**Cause.** The unit was written for validators' keys.

**Fix.** The instance `admins` has a group of its own. Other names keep the nodes' group, since validators' signers run under any of them.

**Cost.** Admins who use that instance join `ferry-admins`.

**Test.** `deploy/check-package` looks for the group and its setting. No test runs the unit under systemd.
