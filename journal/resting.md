# Resting the service of a handler that hangs

One call whose handler looped or overflowed its stack stopped every pair of its ledger, until an admin [skipped](skipping.md) it. Any member that may call the service could do that.

| Option | Why not |
|---|---|
| Skip the call after a time limit | A starved machine would roll back a sound call, or waive a payment. |
| Hold only the call's pair | It needs a new input of blocks, and so would not protect a ledger under rules 5. |
| Try the call again every so often | Each try is another halt. |
| **Propose no run of that service's work** | Chosen. Any proposer may set that limit under rules 5, and a false suspicion costs only delay. |

A model that reviewed the bugs proposed this. When a run in an undecided block has had 10 s on a core or asleep, the node starts afresh, and the next process treats that as a crash in the run.
The call is then a **suspect**. The node proposes no run of its kind of work, and votes against a block that reaches it. A block that a quorum backs still runs. An app's calls cannot wait, so a rested `Send` or `Invoke` refuses them as backpressure.

A suspect is forgotten when an order to skip it is in force, when a decided block has skipped or run it, or when the state shows that its handler can no longer run. The last covers a deadline, a cancel, a caller that is removed, a waiver and a completion.
The operator's orderly restart, or another program, releases all suspects. A handler that needs 12 s could then still never end, so a released call gets two minutes, once.

An order used to be refused if its block was signed, but a resting ledger signs on. So a node takes such an order for its own suspect. The height that it names moves in strides of 1,024 blocks, which keeps the order in reach and the nodes in agreement.

## Only the pair, under rules 8

A block's proposer may now name calls that are to wait, as it may set limits. The broker puts off whatever is in line with each: the pair's head, the pair's `Send`s, or the appointments with that peer. A timer holds up all of its service's appointments, since it may be there to complete a call.

| Option | Why not |
|---|---|
| Rest only the pair, however many hang | A contract that hangs on every call would stop its ledger for 10 s for each pair, and one caller has 256 lanes. |
| Rest the service at the third suspect | One caller could then still shut out the others. |
| **The pair, at a peer's second the peer, and at the third peer the service** | Chosen. One peer holds up only itself, and a contract that always hangs costs five halts at most, where it cost one. |

My first version found an `Abandon`'s calendar by looking its call up at the block's start. The block that hung is lost, so the call may not be pending yet, and the next block would have reached it again. Calendars are now matched by service and peer.
`TestR23NoBlockReachesARunThatRestsAndTheRunComesAfterwards` rests each run of three histories in turn.

**No fix exists for the 10 s, or for a Cosmos chain.** Go cannot stop a goroutine, and no clock can tell a hang from a starved machine, so some wait comes first. A Cosmos chain runs handlers after it has decided their block, and every replay must run them again: no proposer's choice can leave the call out any more.

**What it does not do.** Under rules 7 the service's other pairs wait too. Each new call that hangs costs another 10 s, so a caller who staggers short deadlines can go on halting the ledger until it is removed.
A handler that gets its node killed for memory leaves no crash, and so no suspect. A Cosmos chain gains nothing, and neither does a handler on whose result the validators disagree. A resting node is ready, and only `doctor` and its log name the call.
