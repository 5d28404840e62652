package directory

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/transport/mux"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/member"
)

// contact is a node and its ledger's name.
type contact struct {
	ledger string
	node   netfile.Node
}

// gossip swaps records with a ledger chosen at random, so each reaches every ledger that was down when it
// was published. It also tells a relay where its own ledger has moved.
//
// A relay with no ledger has no other source of records. It asks its contact at every poll, on the link that it has.
func (f *follower) gossip(ctx context.Context, poll int) {
	home := f.home(f.trusted)
	movesOn := poll%quietPolls == 0 || len(f.current.Members) > 0 && poll%gossipPolls == 0
	ledgers := slices.DeleteFunc(slices.Clone(f.current.Ledgers), func(l netfile.Ledger) bool { return l.Retired })
	if len(ledgers) == 0 || len(home) > 0 && !movesOn {
		return
	}
	if movesOn || f.contact == nil {
		l := ledgers[rand.IntN(len(ledgers))]
		f.contact = &contact{l.Name, l.Nodes[rand.IntN(len(l.Nodes))]}
		f.closeLinks(home)
	}
	f.swap(ctx, *f.contact, len(home) == 0)
}

func (f *follower) swap(ctx context.Context, with contact, homeless bool) {
	if f.ids == nil {
		f.ids = Held(f.current)
	}
	answer, err := f.ask(ctx, with.node, &memberv1.ExchangeRequest{Held: f.ids})
	if err != nil {
		f.Logger.Debug("cannot swap members' records", "ledger", with.ledger, "error", err)
		f.contact = nil
		if connect.CodeOf(err) == connect.CodeUnavailable && errors.Is(err, mux.ErrAnswered) {
			f.tellWaiting(ctx, with.ledger)
		}
		return
	}
	offer, learned := &memberv1.ExchangeRequest{Held: f.ids}, false
	asked := map[string]bool{}
	for _, raw := range answer.GetRecords() {
		theirs, err := member.Decode(raw)
		if err != nil {
			continue
		}
		if f.current.Member(theirs.Name) == nil {
			if homeless && !asked[theirs.Name] {
				asked[theirs.Name] = true
				f.askFirstRecord(ctx, theirs)
			}
			continue
		}
		if ours := f.current.Record(theirs.Name); theirs.Succeeds(ours) == nil && theirs.Verify() == nil {
			f.heard[theirs.Name], learned = theirs, true
		} else if ours.Follows(theirs) == nil && ours.Name != with.ledger && hasRoom(offer) {
			offer.Offers = append(offer.Offers, ours.Encode())
		}
	}
	if len(offer.Offers) > 0 {
		_, _ = f.ask(ctx, with.node, offer) // What is lost is offered again.
	}
	if learned {
		f.rebuild()
	}
}

func hasRoom(offer *memberv1.ExchangeRequest) bool {
	return len(offer.Offers) < limit.RecordOffers && proto.Size(offer)+2*limit.RecordBytes <= limit.ExchangeBytes
}

// tellWaiting offers other members' records to each node of a ledger that cannot say which it has. After a boot it
// waits for a peer, which may have moved meanwhile.
func (f *follower) tellWaiting(ctx context.Context, ledger string) {
	offer, members := &memberv1.ExchangeRequest{Held: f.ids}, f.current.Members
	for _, at := range rand.Perm(len(members)) {
		if record := f.current.Record(members[at].Name); record.Number > 0 && record.Name != ledger && hasRoom(offer) {
			offer.Offers = append(offer.Offers, record.Encode())
		}
	}
	if l := f.current.Ledger(ledger); l != nil && len(offer.Offers) > 0 {
		_, _ = Exchange(ctx, Ledger{Nodes: l.Nodes}, f.Key, offer) // What is lost is offered again.
	}
}

// askFirstRecord learns the record key of a ledger from the nodes that the network file gives it. If those have been
// replaced, it turns to the ones in a record that anyone may have made, which count only as validators in office.
func (f *follower) askFirstRecord(ctx context.Context, untrusted *member.Record) {
	name := untrusted.Name
	l := f.trusted.Ledger(name)
	if l == nil {
		return
	}
	known := Of(f.trusted, l)
	// Too few answers have no records.
	answers, _ := Exchange(ctx, known, f.Key, new(memberv1.ExchangeRequest))
	if len(answers.Records()) == 0 && len(known.Origin.Roots) > 0 && untrusted.Verify() == nil {
		if heard := f.trusted.With(untrusted).Ledger(name); heard != nil {
			known.Nodes = heard.Nodes
			answers, _ = Exchange(ctx, known, f.Key, new(memberv1.ExchangeRequest))
		}
	}
	for _, record := range answers.Records() {
		if record.Name == name {
			f.approve(record)
		}
	}
}
