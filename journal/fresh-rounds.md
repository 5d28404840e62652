# Voting again after a loss of memory

## The problem

A validator that starts cannot tell its own disk from an old copy. At `7ef977a`, when another validator was away, it went by `last-signed`:
with that file it voted, and without it waited. Both were wrong, in opposite directions. A snapshot brings an old file back, and the validator
then voted twice. An empty machine has none, and with one more validator down the ledger halted. Two scripts with real processes showed each.

## Options

| Option | Verdict |
|---|---|
| Distrust a `last-signed` that is far behind | Not built. A validator that was simply down for an hour has the same file, and must be able to stand in. |
| Trust peers that have run throughout, and hold no vote of this node | Not built. The vote may have reached the absent validator alone. |
| Have a quorum acknowledge each vote before it is sent | Not built. It adds a round trip to every vote. |
| Vote only in a round that the node cannot have reached | Chosen. It costs nothing until a node starts. |

## The rule, and why it is safe

A quorum is over two thirds, so two quorums share more validators than may fail.

1. **Heights.** A node signs at height *h* only once *h* − 1 is attested, so a quorum has stored *h* − 1 and had *h* − 2 attested. Witnesses
   that make a quorum with the starting node include one of them. Once it has their blocks, all its forgotten votes lie in the next two heights.
2. **Rounds.** No node enters round *r* + 1 until a quorum has voted in round *r*, passed it, or gone further. CometBFT keeps that by itself, and
   `skipRounds` keeps it too. Each of them synced that round before anyone heard of it, unless it is round 0, which all are taken to have reached. So if the
   witnesses had not reached round *r* when they first reported, the node never signed in round *r* + 1. That round is *fresh*, and is at least 2.
3. **Getting there.** The node *passes* each earlier round: it syncs the number, reports it, and signs nothing in it. The others leave such a round by
   CometBFT's own precommit timeout. Tendermint's safety does not depend on when timeouts fire, and every lock stays.
4. **Locks.** A node that lost its disk has lost its lock, and no rule can give it back. It is the one faulty validator of that height. A decided block
   is locked on a quorum, so any quorum without the absent validator still has a member that holds the lock.

A peer that has signed the next block and lost it bounds the past exactly as one that holds that block unattested. It now counts as a witness,
while under a third are in that state. That ended the halt after three restarts with one disk lost in the middle of a block.

A liar can overstate its round, but the lowest quorum is the one that counts, and a node passes only in step with a quorum. It can claim to pass every
round, but a round that could still be decided gets half a patience more each time. With that wait and the quorum test taken out, the test of this timed out.

## Fewer syncs

By step 2, nothing needs the record of round 0, so `last-signed` is now written there and not synced: two syncs fewer a block, and three for the proposer.

## The shortcut that had to go

At first a node also voted at once if every other validator had reported and shown no vote of its own. A flag on the disk, set before the first unsynced
write, barred that after a crash. Then a test that restores two snapshots failed once, under the race detector: both nodes had precommitted in round 0, only each had heard the
other, and both had forgotten. Everyone reported, nobody held a vote, and both voted again. No block was at risk, but a liar could as well have kept such a vote and hidden it.

| Option | Verdict |
|---|---|
| Keep the shortcut for a node whose own record reaches the ledger's height | Not built. It leaves out only snapshots that are older than the last block. |
| No shortcut where peers skip rounds | Chosen. It deletes the flag. A start of all validators together takes the "All four, and three" row below, about a second more. |

Whether peers skip was first a field of their reports, so a liar could have brought the shortcut back by denying it. It now follows from the ledger's rules.
Nodes of the second release skip no round, so under rules 2 a node syncs as before. It kept the shortcut there too, until a tester
[showed the double vote](bugs/restored-validator-votes-twice-under-rules-2.md). A ledger that needs such a node and a restarted one waits for the rest of the upgrade.

## Figures

Seconds from starting the killed nodes until about three more blocks, at 500 ms a block, on one busy 32-core machine. Three runs each, with both builds at once.

| Killed, and started | `7ef977a` | Now |
|---|---|---|
| All four, and all four | 1.5, 1.5, 1.6 | 1.5, 1.5, 1.4 |
| All four, and three | 3.4, 3.5, 3.5 | 3.9, 2.5, 2.5 |
| Two, and one | 3.2, 3.5, 3.2 | 2.5, 2.5, 2.5 |

These are from before the shortcut went. The first row was 2.5 until a node stopped waiting for slow peers once all had reported.

## What went wrong

- I first meant to name the fresh round and jump to it. One lying witness could then have barred a validator from a height for good, and by its source CometBFT works out the
  wrong proposer if a timeout takes it over more than one round.
- A pass was first a fourth kind of step in `last-signed`. That pushed out the two votes which a restart repeats, and a script that reads the file
  broke on it. Passes have a file of their own.
- An older test asserted the halt with one validator down and one empty. It now asserts that the ledger goes on.
