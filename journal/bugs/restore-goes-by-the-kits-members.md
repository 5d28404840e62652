# A restore went by its kit's members

Testers, all models, showed three cases on running programs. A restore dropped the attestations that its ledger kept for a member that had joined since the kit. That member, put back to a backup, then heard of no later block, and gave a saved call's index to another. A restore also dialled only the former node of a peer, and refused without waiting for a newcomer.

**Cause.** Commands took the members from the machine's files, though the state that they had just read has the present ones. And the search reported as soon as it had begun to ask a member that a peer had named.

**Fix.** A restore, a backup and a reading take the state's records where those are later. They give such a newcomer 3 s.

Two more places had the same mistake. A node from an old kit copied its siblings' lists once, before it knew their authors, and now tries again. A restore from a directory now adds the archive's lists, and those of the data that it replaces.

**Tests.** `TestAKitFromBeforeAMemberJoinedStillRestoresItsWitness`, `TestARestoreHearsAMemberThatOnlyItsPeerKnows` and `TestAListOutlastsAnOldKitAndARestore`.
