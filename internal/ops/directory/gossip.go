package directory

import (
	"context"
	"math/rand/v2"
	"slices"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/wire/member"
)

// gossip swaps records with a ledger chosen at random, so each reaches every ledger that was down when it
// was published. It also tells a relay where its own ledger has moved.
func (f *follower) gossip(ctx context.Context) {
	ledgers := slices.DeleteFunc(slices.Clone(f.current.Ledgers), func(l netfile.Ledger) bool { return l.Retired })
	if len(ledgers) == 0 {
		return
	}
	l := ledgers[rand.IntN(len(ledgers))]
	node := l.Nodes[rand.IntN(len(l.Nodes))]
	defer f.closeLinks(f.home(f.trusted))
	if f.ids == nil {
		f.ids = Held(f.current)
	}
	answer, err := f.ask(ctx, node, &memberv1.ExchangeRequest{Held: f.ids})
	if err != nil {
		f.Logger.Debug("cannot swap members' records", "ledger", l.Name, "error", err)
		return
	}
	offer, learned := &memberv1.ExchangeRequest{Held: f.ids}, false
	for _, raw := range answer.GetRecords() {
		theirs, err := member.Decode(raw)
		if err != nil || f.current.Member(theirs.Name) == nil {
			continue
		}
		if ours := f.current.Record(theirs.Name); theirs.Follows(ours) == nil && theirs.Verify() == nil {
			f.heard[theirs.Name], learned = theirs, true
		} else if ours.Follows(theirs) == nil && ours.Name != l.Name && len(offer.Offers) < member.MaxOffers {
			offer.Offers = append(offer.Offers, ours.Encode())
		}
	}
	if len(offer.Offers) > 0 {
		_, _ = f.ask(ctx, node, offer) // What is lost is offered again.
	}
	if learned {
		f.rebuild()
	}
}
