# A proposer could pass by the ration on members' records

It was a known limit of [the ration](member-publishes-in-every-block.md), which only nodes applied, when they admitted a record. A faulty validator,
or any sender of transactions to a Cosmos chain, could have every block rewrite the registry.

Under rules 6 the broker keeps the same ration by block time, and a record past it changes nothing. Nodes still keep theirs, for rules 5 and so that
a refused record asks for no block. Both use `member.Ration`. `TestR20ABlockKeepsToTheRationOfRecords` showed it.
