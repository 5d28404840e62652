# Faults in driving CometBFT's state machine

## The problem, and how we knew

The engine gives CometBFT every message itself, so it takes on duties that CometBFT's reactor had. Reading it beside
`consensus/state.go` gave a list of suspects. A proxy that holds every node's key (`switchboard_test.go`) then drops, changes or
forges single messages between real nodes. Each fault in the table failed its test before the change. None gave a wrong answer.

| Fault | Result | Change |
|---|---|---|
| A validator prevotes, loses its log, and is needed for the quorum | A halt. It was given its old prevote too early, and CometBFT leaves the prevote step only when one arrives in it. | Its own prevote waits for that step. |
| Two validators lock on an upgrade, the third that had it dies, and the fourth lacks it | A halt: two could vote for nothing else, and one never for that. | No objection stands against a backed block. |
| One peer claims to be far ahead while the others start | A halt. All three began to copy a state that did not exist, and stopped voting. | A copy is called off once a quorum is in reach. |
| A lock that rests on a faulty validator's second prevote, and a restart | The lock was lost, because the log does not record the permission to count that vote. | The rewritten log leaves out the first vote. |
| A node that executed a block wrongly is mended and comes to that block again | It exited at each start, on its watermark. | It follows that block without signing it. |

## Options

For the false claim, a starting node could have needed over a third of its peers before it copies. But one peer's attested
blocks are enough for a node that is a little behind, and that recovers a ledger on which two disks are old and a third is dead.

For the early prevote, timeouts could have been written into the log to walk CometBFT to the right step. That signs precommits
on the way, and leans on more of its internals.

## Wrong guesses

- The first test of the lost log passed. Its fourth node was dead, so the round was given up at once and the machine reached its
  step before the votes did. A node that reports but never proposes makes it wait, and shows the fault.
- Limits on queued and held bytes did not bound memory: an entry costs more than a four-byte transaction, and one slice kept a whole
  padded message.

## One validator down, and another's data lost

`storm_test.go` leaves four nodes in different rounds, keeps one down and cuts the others' power. All 150 seeds of three storms
each finished. With one of the three also losing its data, 11 of 100 seeds halted until the fourth returned. Mostly that node
had signed the block, which no other running node had seen decided, and its watermark then kept it from voting at all. In the rest,
its earlier votes had reached nobody.

It now votes on that one height if a quorum of witnesses is behind it, and repeats its last two votes, which `last-signed`
held already in its two slots. Then 3 of 90 seeds halted. Earlier runs had shown two causes that these changes leave: peers that have just
restarted do not count it as a witness, and a vote older than those two can be missing. Keeping every vote of a height beside the keys would
cure the second; it was not built.

## A leak for each machine

CometBFT's log never closes its file object, so each machine left two goroutines, a one-second ticker and a SIGHUP handler. A
node starts one every 256 heights. The object is in an unexported field. The choices were to fork CometBFT, to run one machine for good and
give up restarting it from a peer's decision, or to reach the field by reflection. The last is a dozen lines, and `leak_test.go` fails if a new version moves it.
