# Failures and leads that nobody has traced

Each of these was seen by a model that tested the fixes since the fifth release, or was read in the code. None has a test, since none could be made to repeat or was tried. [Others have been traced](traced-leads.md).

## Seen

| What | How often |
|---|---|
| After a PostgreSQL restore, a replay stood still and incoming calls were rolled back. [One cause](bugs/row-behind-a-doubt-never-gets-its-outcome.md) is fixed, but may not be this one. | Twice in about 56 runs before that fix, and in none of seven since |
| A timer fired a block later than a checker expected, though once and never early. A block's limits may explain it. | In four of nine storms |
| One call did not settle in two minutes after a node was removed. | Once in 1,100 runs |
| A gateway started while all its nodes were standing down. For six minutes it neither logged that it waited nor told its launcher that it was up, so `TestUnseatedValidatorsThatNeverStoppedConfirmNothing` hung. | Once in two runs |

## Read

- The generation that comes with a shown order is not signed, so a faulty node might relabel an overruled order and halt the ledger again.
- Four later dismissals from one node erase its first order.
- A hung `reserve` whose calls have short timeouts may escape the ration of connections.
- A new archive that has no folder yet is not guarded against an unmount.
