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
// proposed says that another run has checked it, on a machine that may have had more key files.
func (a *Admin) checkRecord(
	ctx context.Context, current *registry.Registry, record *member.Record, proposed bool,
) error {
	name, network := a.Ledger.Name, a.network
	if held := current.Member(name); held != nil {
		network = network.With(held)
	}
	present, next := network.Ledger(name), network.With(record).Ledger(name).Nodes
	// A ledger that has too few may gain them one at a time.
	if err := network.With(record).Ledger(name).CheckAdapters(); err != nil && present.CheckAdapters() == nil &&
		len(next) <= len(present.Nodes) {
		return hint.Next(err, "nothing was sent: first add another with `ferry admin node add`")
	}
	// Until a record is published, the nodes go by their own files, which may differ from this machine's.
	published := current.Member(name) != nil && current.Member(name).Number > 0
	if published && slices.EqualFunc(present.Nodes, next, netfile.Node.Same) {
		return nil
	}
	// Enough nodes must answer for the admin to believe them. Of two adapters one must do, or no second could be added.
	needed, signers := min(light.EnoughNamed(len(next)), max(1, len(next)-1)), 0
	if a.Ledger.Traits().Consensus {
		needed, signers = 0, light.SetOf(current.Root).Quorum()
	}
	spared, count := sparedBy(present, next, a.hasKeyFile)
	if proposed && count < max(needed, signers) {
		// Its proposer would have been refused without the new key's file.
		spared, count = sparedBy(present, next, func(netfile.Node) bool { return true })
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
	if proposed && signers > 0 {
		return a.checkUnseated(ctx, current, present.Nodes, next)
	}
	return nil
}

// sparedBy returns the entries of the nodes that a mistake in the next list could not stop, and how many nodes those
// are. One that cannot take its new address keeps the former, so it counts at either.
func sparedBy(
	present *netfile.Ledger, next []netfile.Node, hasKey func(netfile.Node) bool,
) (spared []netfile.Node, count int) {
	for _, node := range next {
		old := present.Node(node.Name)
		if old == nil || old.ConsensusAddress != node.ConsensusAddress || old.Key != node.Key && !hasKey(node) {
			continue
		}
		spared, count = append(spared, node), count+1
		if !node.Same(*old) {
			spared = append(spared, *old)
		}
	}
	return spared, count
}

// hasKeyFile reports whether a node's key is that in its key file on this machine.
func (a *Admin) hasKeyFile(node netfile.Node) bool {
	_, err := identity.LoadKeyFor(a.layout.ProcessKey(node.Name), node.Key)
	return err == nil
}

// checkUnseated refuses a list of nodes that leaves out a validator.
func (a *Admin) checkUnseated(ctx context.Context, current *registry.Registry, present, next []netfile.Node) error {
	for _, node := range present {
		if slices.ContainsFunc(next, func(staying netfile.Node) bool { return staying.Name == node.Name }) {
			continue
		}
		if seat, err := a.seats(ctx, current, present).Of(node.Name); err != nil {
			return hint.Next(connect.Errorf(connect.CodeUnavailable, "%v", err),
				"nothing was sent: start the other nodes")
		} else if seat >= 0 {
			return hint.Next(fmt.Errorf("this change removes %s, which is a validator now", node.Name),
				"nothing was sent: put another node in its place with `ferry admin node add --replace`")
		}
	}
	return nil
}

// checkValidators is for a rotation of a CometBFT ledger. Each new key must be a different node's: a mistyped one
// would leave the ledger with no validator to spare. proposed is as for checkRecord.
func (a *Admin) checkValidators(
	ctx context.Context, current *registry.Registry, next []identity.PublicKey, proposed bool,
) error {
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
		case len(seats.silent()) > 0 && proposed: // Its proposer has seen that the key is no slip.
		case len(seats.silent()) > 0:
			return hint.Next(connect.Errorf(connect.CodeUnavailable, "no running node holds validator key %s", key),
				"nothing was sent: check the key, and start %s", hint.Some(seats.silent()))
		default:
			return hint.Next(fmt.Errorf("no node of ledger %s holds validator key %s", a.Ledger.Name, key),
				"nothing was sent: give the key that `ferry member key NODE` printed on that node's machine, "+
					"and see that any signer of that node runs")
		}
	}
	if held, needed := seats.signers(next), quorum.Threshold(len(next)); held < needed {
		return hint.Next(connect.Errorf(connect.CodeUnavailable,
			"running nodes hold %d of the %d keys, and a block needs %d", held, len(next), needed),
			"nothing was sent: start %s", hint.Some(seats.silent()))
	}
	return nil
}
