# One light client

## The problem

The fault model bounds keys of a validator set. Readers counted nodes in a file, and corrected for spares, removals and stale files with nine formulas:
`Believed`, `Liars`, `LiarsIfShrunk`, `thresholdsOf`, `orShrunk`, `Witnesses`, `witnessesAmong`, `amongStocked` and `amongValidators`. Each correction for safety made a
halt, and each for a halt made a hole. Six known issues had expected-to-fail tests: three wrong answers and three halts. A seventh case was shown on real programs:
`verify` passed a forged proof on an admin's second machine, because it took any file beside an admin key for the present one.

[Verified reads](verified-reads.md) had turned down counting seats, since older nodes could not prove them. Every node under rules 4 can.

## The options

None but the chosen ones was built, so the figures are counts and not measurements.

| Question | Chosen | Turned down |
|---|---|---|
| What ties an answer to a key? | The proof of possession, which names the node's TLS key. A reader checks one signature for each node and set. | A signature on each answer: *f* + 1 more for each read, and the last release could not give it. |
| How does a reader know that its set is in office? | A quorum says so, and that holds for 3 s. A block that a gateway has just checked counts too, so a busy gateway asks nothing. | A quorum for every read: three runs of each query in place of two. A recent attestation alone: it needs empty blocks. |
| Where does a node prove its seat? | A service of its own, answered from the store. | The host's services, which refuse while a node copies history. With one validator down and one copying, a ledger that makes blocks would have had no quorum to read. |
| What dates the network file's set? | Its first use. | The genesis time or the file's own time. The first would stop every gateway that upgrades, and a copy resets the second. |
| What can `verify` go by while the ledger is silent? | Only keys that the user names. | An anchor that has not expired: the second machine would have had one. A peer's trust root: it lags for as long as no relay runs. |

A commitment to the state was not weighed again. Whoever can forge the attestation can forge that.

## What it costs

- A ledger with under a quorum in reach answers no app. Two survivors of four used to.
- A read of an idle ledger takes one more round trip, at most once in 3 s.
- `node remove` takes 4 s.
- A machine that was away for 14 days needs one command, even if nothing has changed.
- A hung node costs a reader's first canvass 250 ms, and then one canvass a minute.

On one busy machine, a read of four validators took a median of 4.8 ms within the lease and 5.6 ms after it, over 11 of each. With six quiet ledgers and 60 relays, a node
got 0.2 to 0.3 of these requests a second, nearly all from one reader.

## Wrong guesses

**That relays seldom ask.** With five relays, each audited each quiet ledger every few seconds, and confirmed its seats each time: 1.5 requests a second at a node. An audit now goes by seats
up to ten minutes old, which leaves 0.2.

**That following attested rotations is simply safer.** One listed node with a quorum of retired keys can attest a rotation to a set of its own, where
the old count needed two nodes. So a reader hears every node before it moves, and all their rotations must join into one succession.

**That a canvass could always end at a quorum.** Two holders of retired keys and the reader's own stale key are a quorum, and can answer before the sound node that has the rotation.
So a canvass waits for the rest at first and once a minute. To wait always would have cost each idle read 250 ms beside a hung node.

**That an attested rotation is always there.** Its block can be lost, and a recovery can undo it. A quorum of the set's own keys may therefore name the next set over their links. They could have
signed the same.

## What remains

- Consensus does not consult the anchor. A node that is a few blocks behind follows what its own last set attests, and only the anchor's expiry stops it.
- A cold start still counts a peer's nodes, since restored data may be too old to tell which have seats.
- Relays and other members' commands keep no anchor, and start from their file each time. What a relay's links read decides only which node it uses.
- Under rules 4, a node can claim to be of the last release, and so count as a seat for a reader of another member.
- A node finds a rotation among peers of the last release by bisecting their blocks. If they have all archived that block, it needs the admin's file or `ferry trust`.

## Size

It is not smaller. Without tests and generated code, about 600 lines went and 1,930 came. The count itself is 110 lines, in `light/set.go`, against 235 in the four files of formulas.
The rest is what no reader did before: anchors, expiry, following rotations, the service, and `ferry trust`. About 150 lines serve only the last release.
