package broker

import (
	"fmt"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
)

// This is only for a peer that states no backlog, because it is under rules 4.
//
// A window is sized for an outage, so a peer that answers more slowly than it is called would make calls wait
// for minutes before one was full. The source therefore times receipts, and while a peer is falling behind it
// holds each late pair to the calls that the peer answers in good time (R8).
//
// Only receipts count. A peer that is cut off or stalled sends none, and once it is back its queue shrinks.
// See journal/fan-in.md.
const (
	// A survey of a route's receipts lasts at least this long, and has at least this many.
	lagSurveyMs       = 750
	lagSurveyReceipts = 64
	// The peer is behind after so many surveys in a row in which most receipts were slow and the queue grew.
	losingSurveys = 3
	// It stays so while calls are refused and one receipt in so many is slow.
	slowParts = 8

	// A receipt is slow if it takes half as long again as is usual, and late if it takes twice as long.
	// Ages come in whole blocks, and where two ledgers' blocks fall can add one for good. So a slow receipt is
	// also over one block later than usual, and a late one is leastLateBlocks old. A block counts as leastBlockMs or
	// more.
	leastLateBlocks = 4
	leastBlockMs    = 1000
	// The usual age falls by this part of the difference in one survey, and rises by this.
	usualFallParts, usualRiseParts = 4, 64
)

// lag is how promptly a peer answers. A receipt's age runs from the block that saved its call to the one that takes it.
type lag struct {
	usualMs uint64
	// losing counts the surveys toward losingSurveys.
	losing        uint64
	behindUntilMs int64
	survey        lagSurvey
	// overstay is the wait with which later ones are compared while the peer is behind, or zero.
	overstay wait
}

// wait sums the ages of some receipts, and the calls that their pairs had open when theirs were saved.
type wait struct{ receipts, ageMs, open uint64 }

func (w *wait) append(out []byte) []byte { return codec.AppendUints(out, w.receipts, w.ageMs, w.open) }

func (w *wait) read(r *codec.Reader) { *w = wait{r.Uint(), r.Uint(), r.Uint()} }

func (w *wait) meanMs() uint64 { return w.ageMs / max(1, w.receipts) }

// meanOpen is in thousandths.
func (w *wait) meanOpen() uint64 { return 1000 * w.open / max(1, w.receipts) }

type lagSurvey struct {
	// openCalls is the route's count at beganMs.
	beganMs                 int64
	openCalls               uint64
	receipts, slow, refused uint64
	// timedMs is the sum of the ages of the timed receipts, which are those that may teach what is usual.
	timed, timedMs uint64
	// overstay is that of the late receipts, while the peer is behind.
	overstay wait
}

func (l *lag) append(out []byte) []byte {
	s := &l.survey
	return codec.AppendUints(out, l.usualMs, l.losing, uint64(l.behindUntilMs),
		uint64(s.beganMs), s.openCalls, s.receipts, s.slow, s.refused, s.timed, s.timedMs)
}

func (l *lag) read(r *codec.Reader) {
	*l = lag{usualMs: r.Uint(), losing: r.Uint(), behindUntilMs: r.Int(), survey: lagSurvey{
		beganMs: r.Int(), openCalls: r.Uint(), receipts: r.Uint(), slow: r.Uint(), refused: r.Uint(), timed: r.Uint(),
		timedMs: r.Uint(),
	}}
}

func (b *Block) lagBlockMs() uint64 { return max(leastBlockMs, uint64(b.env.Interval.Milliseconds())) }

func (b *Block) slowMs(l *lag) uint64 { return l.usualMs + max(3*b.lagBlockMs(), l.usualMs)/2 }

func (b *Block) lateMs(l *lag) uint64 { return max(leastLateBlocks*b.lagBlockMs(), 2*l.usualMs) }

// holdMs is how long a sign of lateness counts.
func (b *Block) holdMs(l *lag) int64 { return int64(2 * b.lateMs(l)) }

// grew reports whether the queue has grown by more than chance moves it: the square root of the calls that passed.
func (s *lagSurvey) grew(openCalls uint64) bool {
	growth := openCalls - min(openCalls, s.openCalls)
	return growth*growth > s.receipts
}

func (l *lag) behind(nowMs int64) bool { return nowMs < l.behindUntilMs }

// timeReceipt adds a receipt to its route's survey, and sets how many calls its pair may have open.
func (b *Block) timeReceipt(p *pair, call *callRecord, reason contract.Reason) {
	if p.routes.statesBacklogs() || reason == contract.Expired || reason == contract.Stalled {
		return
	}
	l, s := &p.routes.lag, &p.routes.lag.survey
	ageMs, behind := uint64(max(1, b.nowMs-call.savedMs)), l.behind(b.nowMs)
	s.receipts++
	// While calls queue, only one that had none ahead of it shows how far away the peer is.
	if !behind || call.ahead == 0 {
		s.timed, s.timedMs = s.timed+1, s.timedMs+ageMs
	}
	if l.usualMs == 0 {
		return
	}
	if ageMs > b.slowMs(l) {
		s.slow++
	}
	if w := &s.overstay; ageMs > b.lateMs(l) && behind {
		*w = wait{w.receipts + 1, w.ageMs + ageMs, w.open + call.ahead + 1}
	}
	// The pair got through this call and those ahead of it in ageMs, which gives its pace.
	switch inTime := (call.ahead+1)*b.lateMs(l)/ageMs + 1; {
	case ageMs > b.lateMs(l) && l.overstay.receipts > 0:
		// Only a much shorter queue can show whether it is the queue that takes the time.
		p.allowed = min(inTime, call.ahead/2+1)
	case ageMs > b.lateMs(l):
		p.allowed = inTime
	case behind && p.allowed > 0:
		p.allowed = max(p.allowed, inTime)
	default:
		p.allowed = 0
	}
	p.allowedMs = 0
	if p.allowed > 0 {
		p.allowedMs = b.nowMs
	}
}

// endOldHold comes with a call that has none ahead of it. A pair's pace of long ago says nothing of why its peer is
// behind now.
func (b *Block) endOldHold(p *pair) {
	if b.nowMs >= p.allowedMs+b.holdMs(&p.routes.lag) {
		p.allowed, p.allowedMs = 0, 0
	}
}

// surveyLag ends a route's survey if it is complete. It comes after the block's calls and receipts.
func (b *Block) surveyLag(r *peerRoutes) {
	l, s := &r.lag, r.lag.survey
	if r.receivedMs != b.nowMs || s.receipts < lagSurveyReceipts || b.nowMs < s.beganMs+lagSurveyMs {
		return
	}
	l.losing++
	if 2*s.slow <= s.receipts || !s.grew(r.outbound.calls) {
		l.losing = 0
	}
	if l.losing >= losingSurveys || l.behind(b.nowMs) && s.refused > 0 && slowParts*s.slow >= s.receipts {
		l.behindUntilMs = b.nowMs + b.holdMs(l)
	}
	switch meanMs := s.timedMs / max(1, s.timed); {
	case l.isDistance():
		l.usualMs, l.losing, l.behindUntilMs = s.overstay.meanMs(), 0, 0
	case s.timed == 0:
	case l.usualMs == 0:
		l.usualMs = meanMs
	case meanMs < l.usualMs:
		l.usualMs -= (l.usualMs - meanMs) / usualFallParts
	default:
		// A long outage must not pass for distance.
		l.usualMs += (min(meanMs, b.lateMs(l)) - l.usualMs) / usualRiseParts
	}
	l.survey, r.dirty = lagSurvey{beganMs: b.nowMs, openCalls: r.outbound.calls}, true
}

// isDistance looks at a survey's wait under the hold, and reports whether it is one that no hold shortens. A queue's
// wait falls with its length. If instead the callee just takes so long, fewer calls only lower the pace, and with it
// the hold.
func (l *lag) isDistance() bool {
	before, w := l.overstay, l.survey.overstay
	switch {
	case 8*w.receipts <= 7*l.survey.slow: // The hold is having its effect.
		l.overstay = wait{}
	case 8*w.meanMs() < 7*before.meanMs() || 8*w.meanMs() > 9*before.meanMs() || w.meanOpen() >= before.meanOpen():
		l.overstay = w
	case 3*w.meanOpen() <= 2*before.meanOpen():
		l.overstay = wait{}
		return true
	}
	return false
}

// lagging returns "" if a pair may open another call. Otherwise it counts a refusal, and explains it.
func (b *Block) lagging(p *pair) string {
	if p.allowed == 0 || p.usage.calls < p.allowed || !p.routes.lag.behind(b.nowMs) {
		return ""
	}
	p.routes.lag.survey.refused++
	p.routes.dirty = true
	return fmt.Sprintf("%s is answering more slowly than it is called, so the pair is held to %d unsettled calls",
		p.routes.peer.Name, p.allowed)
}
