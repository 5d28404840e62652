// Package light decides whose word counts for a ledger. Every reader uses it: gateways, admins, relays, nodes that
// copy from their siblings, and `verify`.
//
// Invariants:
//   - A witness is a key of the validator set, which a node has proved that it holds. No threshold depends on the
//     list of nodes, which only says where to ask.
//   - The set changes only on the word of a quorum of its own keys, or of the operator.
//   - A set is used only within a Lease of being shown to be in office, which takes no new block.
//   - A set that has not been shown to be in office for a TrustingPeriod proves nothing, not even its successor.
//
// See journal/light-client.md.
package light
