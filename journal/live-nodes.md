# Changing the list of nodes while they run

## The problem

Every node and gateway followed a new list by starting afresh, all within moments of each other. So adding a spare was a cold start of the whole ledger, and each call in flight failed.
It was worst with a validator down, which is when lists are most often changed.

## Options

| Option | Result |
|---|---|
| Start afresh in turns | [Built earlier](bugs/change-of-nodes-restarts-them-all.md). With a validator down, every turn is a halt: 4.7 to 8.2 s. |
| Change the list at the block that has the record | Not built. A node that is behind needs the new list to get to that block, and thresholds no longer depend on the list. |
| Name peers by key throughout the engine | Not built. It would rewrite the core, the courier and their tests, for what an empty place gives as well. |
| **One value that each part watches** | Chosen. |

## What each part does

| Part | On a change |
|---|---|
| Engine and mesh | A peer keeps its place, and a place is never used again. A removed peer's reports are forgotten. Only its links close. |
| Keyring | Marks every key that it holds as exposed, and drops the one that it was proposing. |
| Catch-up | Closes a removed peer's link, and dials afresh at its next attempt. A copy from another peer goes on. |
| History | Keeps the other links, wraps the archive's keys for the new list, and doubts the bucket again if it was alone. |
| Sightings | Borrows the lists again, and shares out the keepers anew. |
| Gateway | Dials a whole new client, and repeats on it each request that was open. The client's tables by node stay simple that way, for the price of a handshake with each node. |

The restart had hidden three things, which were found by reading:

- A secret that was asked for under the old list could arrive after the departure was heard, and pass for one that was never shared. It is now dropped.
- A light client remembers seats by name. A name that got another key would have kept the seat.
- A node that left and came back before the key was replaced would have lost the file that records it as a holder.

One test had relied on the restart to make a validator forget a key whose file was deleted. It now restarts that node.

## Measured

Four validators with blocks of 100 ms, and one caller that sends a call when the last is saved, and resends one that fails. The spare never ran. The table has the longest wait for a call to be saved, in ms,
in alternate runs on a 32-core machine with a load average of 60 to 280.

| Change | Starting afresh | Now |
|---|---|---|
| None | 123, 125, 109 | 196, 1,078, 114 |
| Add a spare | 401, 676, 665 | 133, 142, 129 |
| Remove it | 296, 527, 487 | 141, 311, 159 |
| Add one while a validator is down | 1,770, 2,225, 2,000 | 158, 231, 338 |
| Remove it then | 1,737, 2,454, 1,851 | 131, 125, 175 |

Each change used to fail the call in flight, and none does now. The one long wait with no change was not looked into.

It is more code: about 660 lines, without the tests. A node still starts afresh when its own address or key changes.

## The fourth release's issues about seats

[The light client](light-client.md) had already ended them, and none of their tests is expected to fail.

| Issue | Test |
|---|---|
| Retired keys supply a false state | `TestRetiredKeysSupplyNoFalseState` |
| Too few lying spares are allowed for after the set grows | `TestValidatorsAndSparesSupplyNoFalseStateAfterTheSetHasGrown` |
| A gateway does not know of a smaller set | `TestAReaderFollowsEveryRotationAndNeedsOnlyAQuorumOfTheLastSet` |
| A validator needs a seat's former holder | `TestAValidatorThatMissedAHandoverCatchesUpWithoutTheFormerHolder` |
| A validator that missed a smaller set waits for a spare | `TestAValidatorThatMissedARotationNeedsOnlyThePresentOnes` |
