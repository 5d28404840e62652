package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/registry"
)

// Only a ledger that runs can correct a change. The checks here take whatever the admin typed to be wrong, unless a
// running node or a key file bears it out, and refuse a change after which the ledger would then stop.

// checkRecord is for a record of the ledger's own nodes. An error that more nodes' answers would end is Unavailable.
func (a *Admin) checkRecord(ctx context.Context, current *registry.Registry, record *member.Record) error {
	name := a.Ledger.Name
	present, next := a.network.Ledger(name).Nodes, a.network.With(record).Ledger(name).Nodes
	// Until a record is published, the nodes go by their own files, which may differ from this machine's.
	published := current.Member(name) != nil && current.Member(name).Number > 0
	if published && slices.EqualFunc(present, next, netfile.Node.Same) {
		return nil
	}
	// Enough nodes must answer for the admin to believe them. Of two adapters one must do, or no second could be added.
	needed, signers := min(light.EnoughNamed(len(next)), max(1, len(next)-1)), 0
	if a.Ledger.Traits().Consensus {
		needed, signers = 0, light.SetOf(current.Root).Quorum()
	}
	// A node that cannot take its new address keeps the former, so it counts at either.
	var spared []netfile.Node
	count := 0
	for _, node := range next {
		old := a.network.Ledger(name).Node(node.Name)
		if old == nil || old.ConsensusAddress != node.ConsensusAddress || !a.mayHaveKey(*old, node.Key) {
			continue
		}
		spared, count = append(spared, node), count+1
		if !node.Same(*old) {
			spared = append(spared, *old)
		}
	}
	if count < max(needed, signers) {
		return hint.Next(
			fmt.Errorf("a mistake in this change would stop ledger %s for good: it leaves %d nodes as they are, and "+
				"a correction needs %d", name, count, max(needed, signers)),
			"nothing was sent: start the nodes that you have added, use `ferry admin node add --replace`, or for a "+
				"new key run this where that is the node's identity.key")
	}
	seats := a.seats(ctx, current, spared)
	// Such a node has yet to follow the last record, or has another file. Either way its entry is untried.
	for _, node := range seats.elsewhere {
		delete(seats.held, node)
	}
	answered := len(seats.held)
	if signers > 0 {
		seats.keepLinked(a.idleAt(ctx, slices.Collect(maps.Keys(seats.held))))
	}
	if answered < needed || seats.signers(seats.Validators) < signers {
		return hint.Next(connect.Errorf(connect.CodeUnavailable,
			"a mistake in this change would stop ledger %s for good, since too few of its other nodes run", name),
			"nothing was sent: start, correct or replace the nodes that do not run at the addresses listed: %s",
			hint.Some(seats.silent()))
	}
	return nil
}

// mayHaveKey reports whether a key is a node's present one, or that in its key file on this machine.
func (a *Admin) mayHaveKey(node netfile.Node, key identity.PublicKey) bool {
	if key == node.Key {
		return true
	}
	_, err := identity.LoadKeyFor(a.layout.ProcessKey(node.Name), key)
	return err == nil
}

// checkValidators is for a rotation of a CometBFT ledger. Each new key must be a different node's: a mistyped one
// would leave the ledger with no validator to spare.
func (a *Admin) checkValidators(ctx context.Context, current *registry.Registry, next []identity.PublicKey) error {
	seats := a.seats(ctx, current, a.Ledger.Nodes)
	seated := map[string]bool{}
	for _, key := range next {
		holders := seats.holders(key)
		if at := a.layout.Holder(a.Ledger, key); at >= 0 && slices.Contains(seats.silent(), a.Ledger.Nodes[at].Name) {
			holders = append(holders, a.Ledger.Nodes[at].Name)
		}
		free := slices.IndexFunc(holders, func(name string) bool { return !seated[name] })
		switch {
		case free >= 0:
			seated[holders[free]] = true
		case len(holders) > 0:
			return hint.Next(fmt.Errorf("%s holds two of the keys, and would sign with one alone", holders[0]),
				"nothing was sent: give one key of each node")
		case slices.Contains(seats.Validators, key):
		case len(seats.silent()) > 0:
			return hint.Next(connect.Errorf(connect.CodeUnavailable, "no running node holds validator key %s", key),
				"nothing was sent: check the key, and start %s", hint.Some(seats.silent()))
		default:
			return hint.Next(fmt.Errorf("no node of ledger %s holds validator key %s", a.Ledger.Name, key),
				"nothing was sent: give the key that `ferry member key NODE` printed on that node's machine")
		}
	}
	if held, needed := seats.signers(next), quorum.Threshold(len(next)); held < needed {
		return hint.Next(connect.Errorf(connect.CodeUnavailable,
			"running nodes hold %d of the %d keys, and a block needs %d", held, len(next), needed),
			"nothing was sent: start %s", hint.Some(seats.silent()))
	}
	return nil
}
