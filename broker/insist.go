package broker

import (
	"cmp"
	"fmt"

	"tidewater.example/ferry/internal/wire/event"
)

// A Callback, Rollback, Commit, Abort or Abandon holds up other calls until it succeeds, so it must not wait for a peer
// that is suspended, frozen or full (R6). It hears of the refusal, and may go another way. If it fails instead, it is
// run again at once, and that run insists: its calls are saved, and they wait in its place. It cannot insist on a
// place in a long window. See journal/insisting.md.

// insistence is a run's part in that.
type insistence struct {
	// balked says that the run has had a refusal which one that insists would not.
	balked bool
	// metUnheard says that it has had a call refused for a peer that is unheard. Nothing can insist on that.
	metUnheard bool
	// insistsFor is set in the second run, and is the pair whose handler that is.
	insistsFor *pair
}

// runOwed is run for such a handler of a pair.
func (h *handlerContext) runOwed(p *pair, handler func() error) *failure {
	failed, diskLow := h.run(handler), h.block.env.Proposal.DiskLow
	if failed != nil && h.balked && !diskLow {
		h.begin()
		h.insistsFor = cmp.Or(p.early, p)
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
