package broker

import (
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// This is a destination's end of a deal. A leg that is not refused is a deferred call, which only the words of the
// deal's ledgers can end once it has voted. words.go weighs those. See journal/deals.md.

type legStage uint8

const (
	// deferring awaits its service's completion.
	deferring legStage = iota
	// willing has yet to hear that every other leg's ledger reads words (R26).
	willing
	// prepared has voted, and can no longer give up alone.
	prepared
	locked
)

// leg is the record of a deal at one of its destinations, until its Commit or Abort has succeeded.
type leg struct {
	route.Manifest
	id  route.Hash
	own int
	// size is that of its call, and sinceMs when it became willing.
	size    uint64
	sinceMs int64
	stage   legStage
	// verdict is Pending until it is known how the deal ends.
	verdict contract.Reason
	// These are the legs that have said so, this one included.
	locks, doubts, sures, nevers route.LegSet
	// wavers is like those. If it has this leg, so has doubts. spec/gone.pml is the model.
	wavers route.LegSet
	// inDoubt says that it has had to ask the others.
	inDoubt, waived bool
	// failure is the last error of its Commit or Abort.
	failure string
}

func (s *state) leg(id route.Hash) *leg {
	stored := s.reader.Get(s.keys.plain(tagLeg, id[:]))
	if stored == nil {
		return nil
	}
	r := codec.NewReader(stored)
	set := func() route.LegSet { return route.LegSet(r.Byte()) }
	l := &leg{
		Manifest: route.ReadManifest(&r), id: id, size: r.Uint(), sinceMs: r.Int(), stage: legStage(r.Byte()),
		verdict: contract.Reason(r.Byte()), locks: set(), doubts: set(), sures: set(), nevers: set(),
		inDoubt: r.Bool(), waived: r.Bool(), failure: r.Text(),
	}
	if r.Len() > 0 {
		l.wavers = set()
	}
	mustDecode("leg", r.Done())
	l.own = l.Find(s.broker.config.Ledger)
	return l
}

func (b *Block) setLeg(l *leg) {
	out := codec.AppendUints(l.Append(b.value[:0]), l.size, uint64(l.sinceMs))
	out = append(out, byte(l.stage), byte(l.verdict), byte(l.locks), byte(l.doubts), byte(l.sures), byte(l.nevers))
	out = codec.AppendBytes(codec.AppendBool(codec.AppendBool(out, l.inDoubt), l.waived), l.failure)
	if l.wavers != 0 {
		out = append(out, byte(l.wavers))
	}
	b.set(b.keys.plain(tagLeg, l.id[:]), out)
}

// legAt returns nil unless a pending call is a leg.
func (s *state) legAt(p *pair, index uint64) *leg {
	if d, _ := s.deferred(p, index); d.isLeg() {
		return s.leg(d.deal)
	}
	return nil
}

func (l *leg) open() bool { return l.verdict == contract.Pending }

// ownPlace returns the pair and index of this ledger's leg, or nil if the source is no peer.
func (s *state) ownPlace(m *route.Manifest, own int) (*pair, uint64) {
	r := s.routesWith(m.Source.Ledger)
	if r == nil {
		return nil, 0
	}
	return s.pair(r, false, m.Pair(own)), m.Legs[own].Index
}

// openLeg returns the body of a leg's call, if its manifest describes that very call.
func (s *state) openLeg(p *pair, call *route.Message) (body route.LegBody, sound bool) {
	body, err := route.DecodeLegBody(call.Body, s.settings.features())
	m, named := &body.Manifest, s.addresses(p)
	own := m.Find(named.To.Ledger)
	return body, err == nil && own >= 0 && m.Source == named.From && m.DeadlineMs == call.DeadlineMs &&
		m.Legs[own] == route.LegEntry{
			To: named.To, Lane: named.Lane, Index: call.Index, Digest: route.LegDigest(body.Salt, body.Payload),
		}
}

// ruleOnLeg is the rest of R3 for a leg (D2). The broker's own reasons are never Refused, which stands for a vote (W3).
func (b *Block) ruleOnLeg(p *pair, call *route.Message, service *service, m *remark) ruling {
	body, sound := b.openLeg(p, call)
	if !sound {
		return ruling{reason: contract.Failed, result: []byte(codeInvalidRequest)}
	}
	if !b.mayDefer(p, call) || b.longTally(p.routes.id).legBytes > p.routes.peer.Accept.RouteBytes ||
		b.listOverfilledBy(p) != nil {
		return ruling{reason: contract.Failed, result: []byte(codeWindowFull)}
	}
	for _, other := range body.Manifest.Legs {
		if other.To.Ledger == b.broker.config.Ledger {
			continue
		}
		r := b.routesWith(other.To.Ledger)
		if code := b.whyNoDeal(r); code != "" {
			return ruling{reason: contract.NotAllowed, result: []byte(code + ": " + other.To.Ledger)}
		}
		if call.DeadlineMs <= b.longTally(r.id).disownedMs {
			return ruling{reason: contract.Expired}
		}
	}
	var ruled ruling
	switch prepare := service.handlers.Prepare; {
	case service.isWorker():
		ruled = b.ruleByVote(p, call, m)
		// A deferral counts too, since its completion prepares the leg.
		if ruled.reason == contract.Pending && body.Manifest.Terms != "" && !m.answer.OnTerms() {
			ruled = ruling{reason: contract.Failed, result: []byte(codeNoTerms)}
		}
	case prepare == nil:
		ruled = ruling{reason: contract.Refused, result: []byte(codeNoDeals)}
	case body.Manifest.Terms != "" && !service.handlers.ReadsTerms:
		ruled = ruling{reason: contract.Refused, result: []byte(codeNoTerms)}
	default:
		ruled = b.execute(p, call, "Prepare", func(ctx contract.Context, c contract.Call) ([]byte, error) {
			c.Payload, c.Deal = c.Payload[len(c.Payload)-len(body.Payload):], body.Manifest.Deal()
			return nil, prepare(ctx, c)
		})
		if ruled.hold == ferryv1.Hold_HOLD_UNSPECIFIED && ruled.reason == contract.Executed {
			ruled = ruling{reason: contract.Pending, prepared: true}
		}
	}
	ruled.leg = &body
	return ruled
}

// whyNoDeal returns a code if this ledger could not exchange words with another leg's.
func (b *Block) whyNoDeal(r *peerRoutes) string {
	switch {
	case r == nil:
		return codeUnknownPeer
	case r.frozen != "":
		return codePeerFrozen
	case b.settings.closed[r.peer.Name] != "":
		return codePeerClosed
	case r.owesResults():
		return codeWindowFull
	}
	return ""
}

// keepLeg follows the verdict Pending.
func (b *Block) keepLeg(p *pair, call *route.Message, ruled *ruling, d *deferred) {
	m := &ruled.leg.Manifest
	l := &leg{
		Manifest: *m, id: m.ID(), own: m.Find(b.broker.config.Ledger), size: uint64(len(call.Body)),
		verdict: contract.Pending,
	}
	if d.deal = l.id; len(ruled.leg.Payload) > 0 {
		b.store.Set(b.keys.plain(tagLegPayload, l.id[:]), b.arena.clone(ruled.leg.Payload))
	}
	b.editLongTally(p.routes.id, func(t *longTally) { t.legBytes += l.size })
	if ruled.prepared {
		b.consent(l)
	}
	b.setLeg(l)
	b.abandonAt(p, call.Index, d, b.wakeMs(l, d))
}

// consent takes the service's word that the leg is prepared.
func (b *Block) consent(l *leg) {
	l.stage, l.sinceMs = willing, b.nowMs
	b.tryVote(l)
}

// tryVote has a willing leg vote, if it can speak to the source and all the others.
func (b *Block) tryVote(l *leg) {
	strangers := !b.knows(b.routesWith(l.Source.Ledger), route.ReadsDeals)
	for i, other := range l.Legs {
		strangers = i != l.own && !b.knows(b.routesWith(other.To.Ledger), l.Needs()) || strangers
	}
	if !strangers {
		l.stage = prepared
		b.say(l.Source.Ledger, &l.Manifest, &route.DealWord{Stance: route.SaysPrepared, ID: l.id})
	}
}

const (
	// A leg first asks the others so long after the deadline, by when an honest source has usually been heard.
	askAfter = 5 * time.Second
	// Its waits then double, up to this.
	longestWait = 10 * time.Minute
)

// wakeMs is the block time of a leg's next appointment.
func (b *Block) wakeMs(l *leg, d *deferred) int64 {
	expiresMs := b.inBlockTime(d.deadlineMs) + 1
	asksMs := expiresMs + askAfter.Milliseconds()
	switch {
	case !l.open() && l.failure != "":
		return b.nowMs + 1
	case !l.open():
		return b.nowMs - b.nowMs%1000
	case l.stage == deferring:
		return expiresMs
	case l.stage == willing:
		return min(expiresMs, b.nowMs+1+min((b.nowMs-l.sinceMs)/2, askEvery.Milliseconds()))
	case b.nowMs < asksMs:
		return asksMs
	}
	return b.nowMs + min(b.nowMs-expiresMs, longestWait.Milliseconds())
}

// rewake writes the record of a leg whose next appointment has changed.
func (b *Block) rewake(l *leg) {
	p, index := b.ownPlace(&l.Manifest, l.own)
	d, _ := b.deferred(p, index)
	b.dropAppointment(p, &d)
	b.setLeg(l)
	b.abandonAt(p, index, &d, b.wakeMs(l, &d))
}

// wakeLeg keeps a leg's appointment, which the record no longer has.
func (b *Block) wakeLeg(p *pair, index uint64, d *deferred) {
	l, expired := b.leg(d.deal), b.clockMs > d.deadlineMs
	switch {
	case !l.open():
		if failed := b.finishLeg(p, index, l, d.spared); failed == nil || failed == skipped {
			b.endDeferred(&ending{p, index, l.verdict, l.explanation(), nil, failed == skipped})
			// Two take one turn, so these may have half of a block. With less, a full ledger would prepare more legs
			// than it ends.
			b.schedule().legsEnded++
			b.appointmentTurns += b.schedule().legsEnded % 2
			return
		}
		b.markOverdue(p, index, d)
	case l.stage < prepared && expired:
		l.verdict = contract.Expired
	case l.stage == willing:
		b.tryVote(l)
	case l.stage >= prepared && expired:
		if b.hearTheGone(l) {
			return
		}
		b.askOthers(l)
		if !l.inDoubt {
			l.inDoubt = true
			b.editLongTally(p.routes.id, func(t *longTally) { t.inDoubt++ })
		}
	}
	b.rewake(l)
}

func (l *leg) explanation() []byte {
	if l.verdict == contract.Failed {
		return []byte(codeDisowned)
	}
	return nil
}

// finishLeg runs Commit or Abort, unless that is waived. Neither can decline, so a failure is retried.
func (b *Block) finishLeg(p *pair, index uint64, l *leg, lacked spared) (failed *failure) {
	service := b.service(p.name.To)
	handler, name, isSpared := service.handlers.Abort, "Abort", lacked.undo
	if l.verdict == contract.Executed {
		handler, name, isSpared = service.handlers.Commit, "Commit", lacked.commit
	}
	switch {
	case l.waived:
		failed = skipped
	case handler == nil:
		failed = b.lacking(service, isSpared)
	default:
		failed = b.runForLeg(p, index, l, name, handler)
	}
	if failed != nil {
		l.failure = name + ": " + failed.text
	}
	return failed
}

func (b *Block) runForLeg(
	p *pair, index uint64, l *leg, name string, handler func(contract.Context, contract.Call) error,
) *failure {
	h := b.openAside(Run{Service: p.name.To, Handler: name, Pair: b.addresses(p), Index: index}, true)
	h.asideParent = event.AppendParent(nil, p.place(index), true)
	payload := b.store.Get(b.keys.plain(tagLegPayload, l.id[:]))
	call := contract.Call{
		Pair: b.addresses(p), Index: index, Deadline: time.UnixMilli(b.inBlockTime(l.DeadlineMs)).UTC(), Long: true,
	}
	u, _ := b.use(p, index)
	return h.runOwed(p, nil, func() error {
		call.Attachments = u.refs.Attachments()
		call.Payload, call.Deal = h.lend(payload), l.Deal()
		return handler(h, call)
	})
}

// dropLeg forgets a leg that has ended, and returns its payload and its deal's terms.
func (b *Block) dropLeg(p *pair, id route.Hash) (payload, terms []byte) {
	l := b.leg(id)
	b.editLongTally(p.routes.id, func(t *longTally) {
		if t.legBytes -= l.size; l.inDoubt {
			t.inDoubt--
		}
	})
	b.store.Delete(b.keys.plain(tagLeg, id[:]))
	payload = b.store.Get(b.keys.plain(tagLegPayload, id[:]))
	if payload != nil {
		b.store.Delete(b.keys.plain(tagLegPayload, id[:]))
	}
	return payload, l.CopyOfTerms()
}

// waiveLeg reports whether a leg waits for its Commit or Abort, and if so waives that.
func (b *Block) waiveLeg(l *leg) bool {
	if l.open() {
		return false
	}
	l.waived = true
	b.setLeg(l)
	return true
}

// describe fills in a leg's entry among its service's pending calls.
func (l *leg) describe(call *ferryv1.PendingCall) {
	d := event.Deal{Manifest: l.Manifest, Prepared: l.locks, Committed: l.sures, RolledBack: l.nevers}
	switch {
	case l.verdict == contract.Executed:
		d.Committed.Add(l.own)
	case !l.open():
		d.RolledBack.Add(l.own)
	case l.stage == locked:
		d.Prepared = l.All()
	case l.stage > deferring:
		d.Prepared.Add(l.own)
	}
	call.Deal, call.Failure = d.Status(), l.failure
	call.Deal.Committing, call.Deal.InDoubt = l.stage == locked, l.inDoubt && l.open()
}
