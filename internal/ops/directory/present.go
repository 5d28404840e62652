package directory

import (
	"cmp"
	"context"
	"slices"
	"time"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/route"
)

// Inquiry asks a ledger for its records on behalf of a command, whose machine may run no process that follows them.
type Inquiry struct {
	Network *netfile.Network
	Layout  netfile.Layout
	Ledger  string
	// Held are the IDs of records that need not be sent.
	Held []uint64
	// Patience, if set, is how long each round of questions may take.
	Patience time.Duration
}

// Records returns those that the ledger's validators in office give, or none.
func (q Inquiry) Records(ctx context.Context) []*member.Record {
	answers, _ := pursue(q.Network, q.Ledger, func(heard *netfile.Network) (Answers, error) {
		return q.ask(ctx, heard)
	})
	return answers.Records()
}

// pursue asks a ledger. While too few of the listed nodes are left, it turns to those in a later record that any of
// them has. A thief of the record key could have listed those, so they count only by the seats that they prove.
func pursue(
	network *netfile.Network, ledger string, ask func(*netfile.Network) (Answers, error),
) (answers Answers, err error) {
	for range mostSuccessions {
		// Adapters prove no seats.
		if answers, err = ask(network); err == nil || network.Ledger(ledger).Traits().Attached {
			break
		}
		heard := network.With(answers.Later(network)...)
		if sameNodes(ledger, network, heard) {
			break
		}
		network = heard
	}
	return answers, err
}

// mostSuccessions bounds the lists of nodes that one inquiry tries.
const mostSuccessions = 4

// Reachable is Records without the ledger's own, if that lists other nodes and they do not answer. A node whose new
// address was mistyped stays on its former one, and the correction must reach it there.
func (q Inquiry) Reachable(ctx context.Context) []*member.Record {
	records := q.Records(ctx)
	if next := q.Network.With(records...); !sameNodes(q.Ledger, q.Network, next) {
		if _, err := q.ask(ctx, next); err != nil {
			return slices.DeleteFunc(records, func(r *member.Record) bool { return r.Name == q.Ledger })
		}
	}
	return records
}

// Trusting returns the network with each peer's validators as the ledger has them, if it answers. No rotation leads to
// them from the file's once a peer has been reseated. The result is for asking those peers, and not for saving.
func (q Inquiry) Trusting(ctx context.Context) *netfile.Network {
	if q.Network.Ledger(q.Ledger) == nil {
		return q.Network
	}
	answers := q.roots(ctx)
	trusting := *q.Network
	trusting.Ledgers = slices.Clone(trusting.Ledgers)
	for i, l := range trusting.Ledgers {
		if root, named := answers.InOffice(l.Name); named && l.Traits().Consensus {
			trusting.Ledgers[i] = seating(l, root)
		}
	}
	return &trusting
}

// roots asks the ledger for the trust roots that it has in use. Too few answers name none.
func (q Inquiry) roots(ctx context.Context) Answers {
	own := Of(q.Network, q.Network.Ledger(q.Ledger)).KeptIn(q.Layout)
	answers, _ := Exchange(ctx, own, nil, &memberv1.ExchangeRequest{Roots: true, DigestOnly: true})
	return answers
}

// seating returns a ledger with a root as its latest validators.
func seating(l netfile.Ledger, root route.TrustRoot) netfile.Ledger {
	l.Rotations = []netfile.Rotation{{Validators: KeysOf(root)}}
	return l
}

func (q Inquiry) ask(ctx context.Context, network *netfile.Network) (Answers, error) {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(q.Patience, patience))
	defer cancel()
	l := Of(network, network.Ledger(q.Ledger)).KeptIn(q.Layout)
	return Exchange(ctx, l, nil, &memberv1.ExchangeRequest{Held: q.Held})
}

func sameNodes(ledger string, a, b *netfile.Network) bool {
	return slices.EqualFunc(a.Ledger(ledger).Nodes, b.Ledger(ledger).Nodes, netfile.Node.Same)
}
