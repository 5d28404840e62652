package broker

import (
	"cmp"
	"fmt"
	"slices"

	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// A Callback, Rollback, Commit, Abort or Abandon holds up other calls until it succeeds, so it must not wait for a peer
// that is suspended, frozen or full (R6). It hears of the refusal, and may go another way. If it fails instead, it is
// run again at once, and that run insists: its calls are saved, and they wait in its place. It cannot insist on a
// place in a long window. Under rules 8 a call that could only wait for ever, or for others that may, is saved and
// rolled back. See journal/insisting.md.

// insistence is a run's part in that.
type insistence struct {
	// balked says that the run has had a refusal which one that insists would not.
	balked bool
	// metUnheard says that it has had a call refused for a peer that is unheard. Nothing can insist on that.
	metUnheard bool
	// insistsFor is set in the second run, and is the pair whose handler that is.
	insistsFor *pair
	// followsLoss is set there if the handler is for a call that was itself given up.
	followsLoss bool
}

// runOwed is run for such a handler of a pair. The deal is that of an outcome, if it has one.
func (h *handlerContext) runOwed(p *pair, deal *event.Deal, handler func() error) *failure {
	failed, diskLow := h.run(handler), h.block.env.Proposal.DiskLow
	if failed != nil && h.balked && !diskLow {
		h.begin()
		h.insistsFor = cmp.Or(p.early, p)
		h.followsLoss = p.routes.gone() || deal != nil && h.block.wasGivenUp(deal)
		failed = h.run(handler)
	}
	if failed != nil && (h.balked && diskLow || h.metUnheard) { // That will pass, so this is not its last word.
		failed.notReady = true
	}
	return failed
}

// balks reports whether a call is to be refused for a state that will pass.
func (h *handlerContext) balks() bool {
	h.balked = true
	return h.insistsFor == nil
}

// insistsNow is the opposite of balks, for a state on which only rules 8 let a run insist.
func (h *handlerContext) insistsNow() bool { return h.block.settings.isGuarded() && !h.balks() }

// givesUp reports whether a call that could only wait for ever is to be saved and rolled back. Its own outcome's
// handler gives up no other, since no round trip would pace those and they might never end.
func (h *handlerContext) givesUp() bool { return h.insistsNow() && !h.followsLoss }

func (b *Block) wasGivenUp(deal *event.Deal) bool {
	return deal.DeadlineMs == longExpiredMs ||
		slices.ContainsFunc(deal.Legs, func(leg route.LegEntry) bool { return b.routesWith(leg.To.Ledger).gone() })
}

// refuseClosed returns the refusal of a call to a peer that takes no new ones, if there is one.
func (h *handlerContext) refuseClosed(r *peerRoutes) event.Result {
	b := h.block
	switch closed := b.settings.closed[r.peer.Name]; {
	case r.gone() && h.givesUp():
	case closed != "" && (b.isParting(r) || h.balks()):
		return event.Result{Code: event.PeerClosed, Detail: closed}
	case r.gone():
		return event.Result{Code: event.PeerClosed, Detail: goneForGood(r)}
	case r.frozen != "" && h.balks():
		return event.Result{Code: event.PeerFrozen, Detail: r.peer.Name + " is frozen: " + whyFrozen(r.frozen)}
	}
	return event.Result{}
}

// listOverfilledBy returns the pair whose waitlist the handlers of another have taken past its quota, for as long as it
// is. That other takes no new call meanwhile, so the list grows only by what its open calls still send.
func (b *Block) listOverfilledBy(p *pair) *pair {
	if len(p.overfilled) == 0 {
		return nil
	}
	listed := b.pairByID(p.overfilled)
	if b.readShares(listed); listed.withinQuota(0, gain{}) {
		return nil
	}
	return listed
}

// noteOverfilled follows the saving of a call.
func (b *Block) noteOverfilled(s *send) {
	if b.listOverfilledBy(s.pair) == nil {
		s.pair.overfilled = nil
	}
	if p := b.handler.insistsFor; s.overfills != nil {
		p.overfilled = s.overfills.id
		b.touch(p)
	}
}

func (b *Block) refuseForList(listed *pair) event.Result {
	return b.refuseAsFull(fmt.Sprintf("the pair's handlers have filled the waitlist for %v", b.addresses(listed).To))
}
