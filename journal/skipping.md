# Skipping a handler

**Problem.** One input that hung a handler stopped a CometBFT ledger until someone built a new binary. Validators held their
prevotes for 1¼ patiences and then voted anyway, so the block was decided, and every restart met it again.

**The plan that was dropped.** It kept that, and had a quorum record the admin's order before signing the height, with a node that had
signed refusing. It fails on paper. A finishes the handler and signs. B and C record the order. D lies, and says nothing.

- If B and C are bound by their records, neither result gets three signatures.
- If a record binds only once there are three, D can show its own to B alone. B signs the skipped result, and C, which finishes, the other.
- Letting A sign again is safe only if C is known never to sign the first result.

Choosing between the two results is agreement, and would need rounds and locks of its own beside CometBFT's.

**What was built.** The order goes through the agreement that is there. A validator prevotes only for a block whose handlers it has run, or
that a quorum has backed. So an honest node has run every decided block to its end, and a hang leaves the height open. The order travels at the
end of a proposal's limits. A quorum has thus synced it before it votes, a replay and a peer that fetches the block get it with the rest, and a
block's result still follows from its content alone. Storing and attesting did not change. A call that expires meanwhile now
needs no order: restarting the nodes is enough, since the next proposal has a later time.

**Where the prevote waits.** The driver used to keep the proposal from CometBFT. That worked only in round 0, whose timeout is the driver's,
and not for the proposer's own vote. Now `ProcessProposal` blocks, so no round times out on a block that is running. Each round's proposal
gets its own trial, which also ends the decoy draft: with 100 ms blocks, a backlog of 1,000 calls of 10 ms and a proposer that leaves out
the limits, the longest wait for a block was 0.44 s with a decoy and 0.44 s without. The waits for stragglers grow with the height's longest hold,
or a run of seconds would lose round after round to the spread between machines.

**Why an order holds for 4,096 blocks.** The first design tied it to one height. But a node gets rid of a run by restarting, which empties its
mempool. The height is then decided without the call, and the relay brings that again a few blocks later. For the same reason a `Send` is named by its
key: another block may give its index to another call.

**Why the process restarts.** A run that is merely left behind keeps a core, whatever it allocates, and the store's view of an old state. The node
calls `exec`, so it needs no supervisor.

**Why a service rests after a skip.** Otherwise a hundred such calls in one block would need a hundred orders before any block, and
the admin's change that shuts their caller out needs a block too.

**Fatal errors.** A name in mapped memory for each run would be exact, but every call would pay for it, and a kill would look the same as a
crash. The watchdog writes the name of a run that lasts 200 ms, and the runtime's crash report says whether a handler was the cause. If one was, and has
no name, the next process names every run for a minute, and so dies once more. The one after treats that call as a hang. Rejecting its blocks instead
would spin through rounds while the admin is away. A different binary runs the call, since it may be the correction.

A wrong guess: the first test waited for all four validators to die. One sometimes never met the call, because the others died first.

**Queries.** Each run has its own goroutine, and a reader that can be taken back, so a request, a state and a shutdown wait 1 s at most. The first
version refused only inputs that were overdue. A client that asked again within the second started a second run, and one input then held
both of its service's places. Runs of one input now take turns. A loop that never reads cannot be stopped, and keeps its thread until a restart.

**Not built.** A proposer could put a hanging pair off by itself, and let the others move while the admin decides. A process that the kernel kills
for its memory leaves no report, so it is only named in the log.
