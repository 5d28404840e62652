package simulation

import (
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/event"
)

// defers reports whether the world has long calls. A third of the seeds do, with each mix of rules.
func (w *world) defers() bool { return w.seed>>maxLedgers%3 == 2 }

// alarmed reports whether a timer or a deadline calls for a block.
func (l *ledger) alarmed() bool {
	alarmMs := l.tip().view.AlarmMs()
	return alarmMs != 0 && alarmMs <= epoch.Add(l.now+l.skew).UnixMilli()
}

// secondVerdict takes the end of a pending call (L2).
func (m *monitor) secondVerdict(pair contract.Pair, verdict event.Verdict) {
	p := m.pair(pair)
	m.note("second verdict: "+verdict.Reason.String(), pair, verdict.Index)
	if verdict.Index > uint64(len(p.verdicts)) || p.verdicts[verdict.Index-1] != contract.Pending {
		m.fail("L2: %v ended index %d, which is not pending", pair, verdict.Index)
	}
	p.verdicts[verdict.Index-1] = verdict.Reason
}

// inOrder reports whether an outcome may come now. Only calls that were deferred may be passed over or come late, and
// those of a liar are known only by having asked for it.
func (p *watched) inOrder(index uint64, mayBeLate func(index uint64) bool) bool {
	repeated := p.heard[index]
	if p.heard[index] = true; repeated || mayBeLate(index) {
		return !repeated
	}
	for p.settled++; p.settled < index && mayBeLate(p.settled); {
		p.settled++
	}
	return p.settled == index
}
