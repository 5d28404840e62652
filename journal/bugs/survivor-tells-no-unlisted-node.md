# A survivor showed no settlement to a node that its record lacked

A developer, a model, found it by reading. A ledger added a node while its peer was down, and was then settled with. The peer showed the settlement to an old node's key, and refused the new node's.

**Cause.** A settlement has calls and results, so `answerStranger` showed only orders to a key that no record lists.

**Fix.** A node that may have been taken for a stranger asks again, with its member's record. The survivor shows the settlement if that record is signed, is later than its own, and lists the caller. It stores nothing.

| Option | Why not |
|---|---|
| A signed part with no calls, which anybody may see | It must be in the survivor's log, so it costs its admins another round of approvals. It would not help with a settlement that is already made. |
| The record in every request | The last release refuses a request of over 16 KiB, so a member of fifty nodes would get no answer at all. |
| Any signed record | The stolen key of a node that was removed could then read calls. |

A node that the survivor knows to have been removed still gets only orders.

**Test.** `TestANodeThatJoinedWhileTheSurvivorWasAwayHearsOfTheSettlement` also starts the new node, and tries a forged record and a stranger's key.
