# Late approvals, and repeated commands

A change was checked when it was proposed, and made up to a day later. A tester, a model, showed six ways in which that halted a ledger or brought back a replaced key.
The rule is now that a late approval does what a fresh command would, or nothing.

| Option | Verdict |
|---|---|
| A basis for every kind of change | Not built. It cannot protect rules 5, and a basis that an outsider can move is a veto. With the route's root as the basis of `peer trust`, a thief of the peer's keys could rotate before each approval. |
| Validators check that the nodes can be reached | Not built. It could block the very change that corrects a slip. |
| A subject for every kind, and the proposer's checks at each approval | Chosen. Only admins' changes have subjects, and the same function serves the broker under rules 6 and `admin approve` under rules 5. |

An approver has fewer key files than the proposer. With the proposer's checks unchanged, nobody could have approved a new key for a ledger's only node. So the approver takes a new key on trust
exactly where the proposer would have been refused without its file. An upgrade does not say which nodes its proposer chose to leave behind, so its approver names them again.

## What a repeat reads

Most commands need no note, since the registry shows their work. The others note their arguments and the bytes that they are about to sign. The proposal's number was the first choice, but it is
known only after the block, and a run that is killed before then would have noted nothing. The bytes and the height before them find the same entry, whichever key has signed it.

A note holds only while its change waits, or was made within a day and has not been overtaken. Otherwise a forgotten note would make a later command report a token that has since been removed. A rotation and an expiry leave no entry in the log, so those two commands also look at the ledger.

The first guess for `peer reseal` was a note too. But the command needs a change for each 1,024 segments, and ends on a refusal whose reason the log does not keep. It now counts the reseals in the log
against the segments that wait.

## Which nodes a command asks

Taking any node's later record, as a process does, would let a thief of the record key point an admin's machine at other nodes for good. Such a record only says where to ask.
A command also keeps to the former nodes while the new ones do not answer, or the second admin could never approve the correction of a mistyped address.
