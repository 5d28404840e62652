// Package decide holds one node's decisions about its ledger's consensus. CometBFT's state machine, here "the
// machine", chooses each block. This package chooses whether the node may run one, what it is shown, and when.
//
// A [Node] has no clock, goroutine or I/O, and depends on no map's order. Its caller reports events through its
// methods, then gives [Node.Next] the [Facts], and performs the effects in their order. It calls Next again after the
// next event, or at the [Node.Deadline]. An effect that fails ends the node, so each may rest on those before it.
//
// A node is level-triggered: Next judges from the state alone, so events may come in any order, and no step depends
// on having seen an earlier one. The caller checks every signature, and names a block's content only by its hash.
//
//   - standing.go: whether the node may sign and answer, and whether it must copy its peers' state.
//   - ballot.go and steer.go: what it knows of the height in hand, and its part in deciding that.
//   - rounds.go, absence.go and timeouts.go: which rounds it passes or leaves, and how long it waits in each.
//   - cut.go and trial.go: when it cuts a block and its parts, and whether it votes for one that is slow.
//   - results.go: whether its contracts did what the other validators' did.
//   - late.go: whether it is slower than the others, and what follows from that.
//   - repair.go and report.go: what it asks of its peers, and what it tells them and its operator.
//
// journal/engine-core.md says what is left to the caller, and why.
package decide
