# When signatures alone prove an outcome

Validators who have left can sign anything, and it looks like a true proof of their time. So `verify` asks one question of a sound proof:
is there a reason to think that the set which signed it is in office now? It looks at that set itself, and not at where the proof's rotations start.

| Reason | Why it is enough |
|---|---|
| The user names the set | It is the user's own word. |
| A staked root that has not expired | Its validators' stake still answers for what they sign. |
| Over a third of the ledger's nodes name it, and no such share names another | They answer anyone, and one of them is sound. |
| The ledger is silent, and this is its admin's file | `admin rotate` writes there. The ledger is asked first, since a rotation can be made from another machine. |
| The ledger is silent, and the checker's own ledger has the set as that peer's root | It is the trust on which the checker's own calls rest. |

Without one, only the ledger's confirmation of the block, or `--trust-retired`, will do. That has a price: someone with only a copy of the
network file, and no way to reach the ledger, must now give the present validators with `--validators`. The copy cannot know its own age.

| Option | Why not |
|---|---|
| Write a peer's rotations into every member's file | A file that nobody runs a command on still goes stale, silently. |
| Take a file's last set, and warn | It is the old behaviour, with exit code 0 for a forgery. |
| Let each set sign a tree over all past blocks | The reader still has to know the present set. |
