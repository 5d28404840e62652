# Commands said "already so" while a contrary change waited

Two independent testers, both models, found it with real processes. `token remove` succeeded while that token's creation waited, which another admin then approved. And uploading a contract's active file again left another upload staged,
so the `activate` that the command advised ran the wrong module.

A change that is made lapses the others on its subject. One that the ledger already has is never sent, so it lapsed nothing.

Such a command now applies each waiting change to a copy of the registry, and fails if what was asked for would then not hold. That covers the lists, modules, the pace and upgrades. Going by the subject alone was simpler, but would refuse
to repeat a suspension while a raise of that peer's terms waits. Sending the change anyway would lapse the other, but only once it had its own approvals, and the command would have to wait for those. An upload of the active module now drops the staged one.

Another tester, a model, then found that this missed the ledger's own record: `member retire --undo` succeeded beside another admin's retirement. A draft is unsigned, so it could not be applied to the copy. Any other admin's draft now fails such a command,
even one that leaves its part alone. `TestG1NoRecordIsAlreadySoWhileAnotherAdminsDraftWaits` fails without that.

The cost is one reading of the admins' log for each command that changes nothing.

`TestG1NothingIsAlreadySoWhileAContraryChangeWaits` and `TestM1UploadingTheActiveModuleTakesThePlaceOfTheNext` fail without the fix.
