package broker

import (
	"maps"
	"slices"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// Peers upgrade on other days, so each ledger tells the others what it reads (R26). It greets one of which it knows
// nothing, since any ledger takes a greeting. To one that has named route.ReadsTerms it states its terms instead. A
// peer under rules 4 forgets a greeting, but greets in its turn when it upgrades. A route that carries nothing costs
// nothing. See journal/route-features.md.

// mostRaises bounds how often a peer's word rewrites the registry. No admin raises terms with one peer so often.
const mostRaises = 100

// firstFeatures are those of rules 5.
const firstFeatures = route.ReadsTerms | route.ReadsBacklog | route.ReadsLoad | route.ReadsLong | route.ReadsDeals

// features are what the ledger reads. A later one must wait for the rules that bring it. The block that leaves older
// rules asks for theirs too, and tells its peers if they differ.
func (s *settings) features() route.Features {
	reads := firstFeatures | route.ReadsFullLegs
	if s.versions.Rules >= txn.DealTermsRules {
		reads |= route.ReadsDealTerms | route.ReadsDocuments
	}
	if s.isGuarded() {
		reads |= route.ReadsLostLegs
	}
	return reads
}

// acquaintance is what two peers have told each other.
type acquaintance struct {
	// reads is all that the peer has said it reads.
	reads   route.Features
	greeted bool
	// hasNews calls for a greeting though the route has had no call.
	hasNews bool
	// answered says that the peer has stated its terms, and so has heard what this ledger reads.
	answered bool
	// stated is what this ledger last stated that it reads, or zero if its terms have changed since.
	stated route.Features
	// raises counts those of the peer that this ledger has followed.
	raises uint64
}

func (a *acquaintance) append(out []byte) []byte {
	out = codec.AppendUints(out, uint64(a.reads), uint64(a.stated), a.raises)
	return codec.AppendBool(codec.AppendBool(codec.AppendBool(out, a.greeted), a.hasNews), a.answered)
}

func (a *acquaintance) read(r *codec.Reader) {
	a.reads, a.stated, a.raises = route.Features(r.Uint()), route.Features(r.Uint()), r.Uint()
	a.greeted, a.hasNews, a.answered = r.Bool(), r.Bool(), r.Bool()
}

// PeerReads is what a peer has said that it reads. It says nothing until one of the two has sent the other a message.
func (v *View) PeerReads(peer string) route.Features {
	if r := v.routesWith(peer); r != nil {
		return r.told.reads
	}
	return 0
}

// introduceToAll follows an upgrade. It has End look at each route, and tell the peers that this ledger deals with.
func (b *Block) introduceToAll(before route.Features) {
	for _, peer := range b.settings.Peers {
		r := b.routesWith(peer.Name)
		if r.told.greeted && r.told.stated == 0 && before != b.settings.features() {
			r.told.stated, r.dirty = before, true // That is what the greeting said.
		}
		r.dirty = r.dirty || r.told.reads != 0 || b.owesGreeting(r)
	}
}

// noteReopened has End look at each route that was closed and no longer is.
func (b *Block) noteReopened(closed map[string]string) {
	for _, name := range slices.Sorted(maps.Keys(closed)) {
		if b.settings.closed[name] == "" {
			b.routesWith(name).dirty = true
		}
	}
}

func (b *Block) owesGreeting(r *peerRoutes) bool {
	strangers, hadCall := !r.told.greeted && r.told.reads == 0, r.saved+r.decided+r.undecided > 0
	return strangers && (hadCall || r.told.hasNews) && b.settings.closed[r.peer.Name] == ""
}

// stateTerms adds them to the route's draft, if the peer reads that and lacks them. However often a peer greets, it is
// answered once.
func (b *Block) stateTerms(r *peerRoutes) {
	own := b.settings.features()
	if !r.told.reads.Has(route.ReadsTerms) || r.told.stated == own {
		return
	}
	// Terms that tell the peer nothing new are not worth a block of the peer's, and wait for a message to go with.
	// So do new features on a closed route, whose peer may have left and would never take them.
	needless := r.told.stated == 0 && !r.told.hasNews || r.told.stated != 0 && b.settings.closed[r.peer.Name] != ""
	if r.told.answered && needless && b.draftOf(r).messages == 0 {
		return
	}
	stated := route.Stated{Reads: own, Accepts: r.peer.Accept.Stated()}
	b.draftOf(r).add(&outgoing{message: route.Message{Kind: route.Terms, Body: stated.Encode()}})
	r.told.stated = own
}

// greet cuts the route's one greeting, once it has had a call. Nothing may follow a rotation in its block (R14).
func (b *Block) greet(r *peerRoutes, out *Output) {
	// A transaction that was turned down may have had the block look at the route, and must change nothing.
	if !r.dirty || !b.owesGreeting(r) || b.rotation != nil {
		return
	}
	r.told.greeted = true
	b.cut(r, &openSegment{body: route.Greeting(b.settings.features()), greeting: true}, out)
}

// hearGreeting begins the vetting of a segment.
func (b *Block) hearGreeting(body []byte) {
	b.intake.queues.inSegment = 0
	b.intake.stated, b.intake.loadStated, b.intake.room = false, false, 0
	if reads, is := route.ReadGreeting(body); is {
		b.intake.heard.Reads |= reads
	}
}

// vetTerms lets a segment have only one such message, since terms cost nothing at the intake rate.
func (b *Block) vetTerms(body []byte) error {
	stated, err := route.DecodeStated(body)
	if err != nil || b.intake.stated {
		return codec.ErrMalformed
	}
	b.intake.stated = true
	b.intake.heard = route.Stated{Reads: b.intake.heard.Reads | stated.Reads, Accepts: stated.Accepts}
	return nil
}

// takeHeard comes before the calls of a vetted delivery. The ledger then sends by the terms that its peer has stated.
func (b *Block) takeHeard(r *peerRoutes) {
	heard := &b.intake.heard
	r.told.reads |= heard.Reads
	r.told.answered = r.told.answered || heard.Accepts != route.Accepted{}
	if heard.Accepts == (route.Accepted{}) || r.told.raises == mostRaises {
		return
	}
	raised := *r.peer
	if raised.Send = raised.Send.Following(heard.Accepts); raised.Send == r.peer.Send {
		return
	}
	// Later rules may allow terms that these do not, so such terms are passed over.
	if next, err := b.settings.With(registry.Change{SetPeer: &raised}); err == nil {
		r.told.raises++
		b.setRegistry(next, "set_peer")
		b.wakeWaitlist(r)
	}
}

// noteRaise comes before a registered peer gets new terms.
func (b *Block) noteRaise(next *registry.Peer) {
	r := b.routesWith(next.Name)
	if r == nil {
		return
	}
	b.wakeWaitlist(r)
	if next.Accept != r.peer.Accept {
		r.told.stated, r.told.hasNews, r.dirty = 0, true, true
	}
}
