package broker

import "tidewater.example/ferry/internal/wire/route"

// A Timer, Abandon, Commit or Abort is owed its run. Until that succeeds, or an admin gives it up, the timer, call or
// leg stays and is reported, and a contract that lacks the handler counts as one whose handler is not ready.
// See journal/owed-handlers.md.

var missing = &failure{text: codeMissingHandler, notReady: true}

// lacking is the result of a run that is owed to a handler which the service does not have. spared says that the call
// was deferred without that handler, and left it nothing to do. A worker gets a verdict in place of the run.
func (b *Block) lacking(s *service, spared bool) *failure {
	if spared || s != nil && s.Contract == Echo || s.isWorker() {
		return nil
	}
	return missing
}

// spared names the handlers that a contract lacks, of those that could end a pending call.
type spared struct{ undo, commit bool }

func (s *service) spares(leg bool) spared {
	if leg {
		return spared{undo: s.handlers.Abort == nil, commit: s.handlers.Commit == nil}
	}
	return spared{undo: s.handlers.Abandon == nil}
}

// wouldStrand reports whether a run leaves a call pending with effects that no handler could undo or complete. A leg
// that is deferred may get those later.
func (h *handlerContext) wouldStrand(call *route.Message) bool {
	b := h.block
	if !call.Leg && !h.defers || b.service(h.service).spares(call.Leg) == (spared{}) {
		return false
	}
	return len(h.writes)+len(h.sends) > 0 || call.Leg && h.defers || b.env.RanOutside != nil && b.env.RanOutside()
}

// waiveDuty gives up the handler that a pending call waits for, and reports whether it waits for one.
func (b *Block) waiveDuty(p *pair, index uint64) bool {
	d, _ := b.deferred(p, index)
	if d.isLeg() {
		return b.waiveLeg(b.leg(d.deal))
	}
	if !d.overdue {
		return false
	}
	b.endDeferred(&ending{pair: p, index: index, reason: b.whyAbandoned(&d), waived: true})
	return true
}
