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

**What it does not do.** The service's other pairs wait too. Each new call that hangs costs another 10 s, so a caller who staggers short deadlines can go on halting the ledger until it is removed.
A handler that gets its node killed for memory leaves no crash, and so no suspect. A Cosmos chain gains nothing, and neither does a handler on whose result the validators disagree. A resting node is ready, and only `doctor` and its log name the call.
