# An app's user could borrow the connector's rights

An independent tester, a model, made `ferry.check_call` the trigger of a temporary table, whose domain's check then changed a balance. The function
runs with its owner's rights, and anybody could execute it.

That right is revoked, and both such triggers refuse any table but `ferry.calls`, in case one is attached already.
`TestNoOtherTableBorrowsTheConnectorsRights` shows it.
