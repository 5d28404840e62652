# Approvals do not cover whoever has a member's record key

This is open. A model that listed the known bugs named it from the manual, and `TestG1ARecordKeyAloneRetiresNoMemberThatRequiresApprovals` shows it. Peers know a member by that one key, and do not know its admins.

Three designs were weighed, and none was built.

| Design | What stands in its way |
|---|---|
| Take a record only with a proof that its own ledger has it | A record is how peers find that ledger, and a member with only relays has none. A settlement is signed when the ledger is gone. |
| Have a node ask the member's ledger before it takes a record | The thief need only offer the record while that ledger is out of reach, or to a node of the fifth release. To refuse it then would strand a member that has moved. |
| Have a record name its approvers, and the next one carry their signatures | This would work. But the fifth release refuses a record or a settlement with any byte more, so each would need two forms for as long as one member runs it. Every change of admins would also have to publish a record. |

The third is the one to build, with a new format of records.
