# Failures and leads that nobody has traced

Each of these was seen by a model that tested the fixes since the fifth release, or was read in the code. None has a test, since none could be made to repeat or was tried. [Others have been traced](traced-leads.md).

## Seen

| What | How often |
|---|---|
| After a PostgreSQL restore, a replay stood still and incoming calls were rolled back. [One cause](bugs/row-behind-a-doubt-never-gets-its-outcome.md) is fixed, but may not be this one. | Twice in about 56 runs before that fix, and [in none of 51 since](#the-replay-that-stood-still) |
| A timer fired a block later than a checker expected, though once and never early. A block's limits may explain it. | In four of nine storms |
| One call did not settle in two minutes after a node was removed. | Once in 1,100 runs |

## Read

- The generation that comes with a shown order is not signed, so a faulty node might relabel an overruled order and halt the ledger again.
- Four later dismissals from one node erase its first order.
- A hung `reserve` whose calls have short timeouts may escape the ration of connections.
- A new archive that has no folder yet is not guarded against an unmount.

## Two stops that a second look did not explain

No log of either was kept. A model looked again, and found no cause.

**The call after a node's removal.** Its relay had been silent, so the relay's change of topology was read for a deadlock or a lost track. Links are closed under the lock that makes them, a track on a closed link retires at its next event, and the source summons a relay again in any case.

**[The benchmark that stood still](gray-shares.md#a-minute-with-no-disk) after a burst of large calls.** Bursts of 210 MB of calls and of 840 MB of results between two CometBFT ledgers drained without such a stop, on four cores of an overloaded machine. So did 36 backlogs of 20 MB among 12 simulated ledgers.
That is one run or two of each, and none had 40 ledgers.

## The replay that stood still

A model tried to trace it, and could not make it happen. A watcher beside `storm-of-restores` looked twice a second, and was to save the connector's tables once a replay or check had not moved for 7 s. It never did. The runs shared four cores with other tests.

| Build | Runs | Restores | Wrong |
|---|---|---|---|
| The replay of 0.7.0 | 26 | 276 | 0 |
| With the schema's ninth step | 18 | 120 | 0 |
| The last before the one cause was fixed | 15 | 119 | 0 |

The last row is too short to say that this storm can show the fault at all: at the first rate, 15 runs miss it more often than not. So the other rows show little.
Both sightings are from before the replay was [rewritten](known-restores.md), and no data of them was kept.

Reading found one wait that fits, and is bounded. A remade row's answer waits until its copy's stream of outcomes has passed the database's cursor, which another copy may have moved. A quiet stream reports only every 5 s, and the look is repeated after up to 5 s more.
The outcome behind it waits meanwhile. That is too short to explain the 50 s of one sighting.

## A relay that fetched a large segment twice

`TestALargeSegmentCrossesASlowLinkWhileSmallOnesFollow` failed once, with the race detector and six times more work than cores. The relay left its second node just as that had sent all of the segment.
The guess was that an audit had ended between the last byte and the reading of the news behind it. With that moment stretched to between 0.3 and 1.5 s, 158 runs all passed, so nothing was changed.

## A restore whose archive was a block ahead

`TestALossStaysAcceptedThroughAReseat` failed once on an overloaded machine, with its archive at block 64 and its data at 63. It passed on later builds, and nobody traced it.
