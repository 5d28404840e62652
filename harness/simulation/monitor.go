package simulation

import (
	"slices"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/harness/deal"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// monitor holds each block, as it becomes final, to what the other ledgers have finalized so far.
// Unlike package check it sees time, so it can tell an effect that comes before its cause.
type monitor struct {
	*world
	pairs map[app.Tag]*watched
	keys  map[sentKey]keyFate
	// convictions counts the freezes that each delivery has caused.
	convictions map[string]int
}

// watched is what finalized blocks have said about a pair. Index 1 is at position 0.
type watched struct {
	saved    []savedCall
	verdicts []contract.Reason
	executed map[uint64]app.ID
	settled  uint64
	// These have the indices of the calls that are long, that were deferred, and that have their outcomes.
	long, deferred, heard map[uint64]bool
	// work is a worker's true state, after the executed calls.
	work []byte
	// stalled is the index that was last seen not ready, and stalledMs since when.
	stalled   uint64
	stalledMs int64
	// renewals is that call's count then. mayRestart says that it has since used one to wait for an ack.
	renewals   uint32
	mayRestart bool
	// moved says that the pair has changed hands since that call was first held, or last renewed.
	moved bool
	// expiredMs is when a call last expired.
	expiredMs int64
}

type savedCall struct {
	id         app.ID
	deadlineMs int64
}

type sentKey struct{ ledger, service, key string }

// keyFate is what a key stands for (R7).
type keyFate struct {
	barred bool
	index  uint64
	digest route.Hash
}

func (m *monitor) pair(pair contract.Pair) *watched { return m.tagged(app.TagOf(pair)) }

func (m *monitor) tagged(tag app.Tag) *watched {
	if m.pairs[tag] == nil {
		m.pairs[tag] = &watched{
			executed: map[uint64]app.ID{},
			long:     map[uint64]bool{}, deferred: map[uint64]bool{}, heard: map[uint64]bool{},
		}
	}
	return m.pairs[tag]
}

func (m *monitor) finalized(l *ledger, b *block) {
	m.logs(l, b)
	if m.excused(l) {
		return
	}
	allowed := 1 // The last handler of a block may add its follow-on call, and a timer its completion too.
	if m.defers() {
		allowed++
	}
	if m.deals() {
		m.finalizedDeals(l, b)
		allowed = maxLedgers // A deal takes a step for each leg.
	}
	if m.chains() {
		m.noteLongWindows(b)
		allowed = 6 + l.blockSteps // A Send handler's two deals may take the steps of the rest of its batch.
	}
	if b.Stats.Steps-l.blockSteps > allowed {
		m.fail("block %d of %s takes %d steps, and holds %d", b.env.Height, l, b.Stats.Steps, l.blockSteps)
	}
	m.results(l, b)
	m.excuseOutage(l, b)
	for verdict, err := range event.Verdicts(b.Events.Verdicts) {
		if m.must(err); watches(verdict.Pair.To) {
			m.verdict(l, b, verdict)
		}
	}
	for outcome, err := range event.Outcomes(b.Events.Outcomes) {
		if m.must(err); watches(outcome.Pair.From) {
			m.outcome(l, outcome)
		}
	}
	for notice, err := range event.Notices(b.Events.Notices) {
		m.must(err)
		m.notice(l, b, notice)
	}
	m.renewals(l, b)
	m.stalls(l, b)
}

// watches is false for the services that have judges of their own.
func watches(service string) bool { return service != deal.Name && service != chainService }

func (m *monitor) logs(l *ledger, b *block) {
	for log, err := range event.Logs(b.Events.Logs) {
		if m.must(err); log.Service == chainService {
			m.chainLogged(string(log.Data))
		}
		if !watches(log.Service) {
			continue
		}
		entry, err := app.ParseEntry(log.Data)
		m.must(err)
		p := m.tagged(entry.Tag)
		switch executed, known := p.executed[entry.Index]; {
		case entry.Kind == app.CalledBack && known && executed != entry.ID && m.liar.lie != inventive:
			// This holds on a restored ledger too, which gives its indices to other calls.
			m.fail("%s applied the receipt of call %x to call %x", l, executed, entry.ID)
		case m.excused(l):
		case entry.Kind == app.Executed:
			p.executed[entry.Index] = entry.ID
		case entry.Kind == app.Sent:
			if p.saved = append(p.saved, savedCall{
				entry.ID, b.env.Time.UnixMilli() + int64(entry.Detail),
			}); entry.Index != uint64(len(p.saved)) {
				m.fail("R1: %s gave call %x index %d, where %d was next", l, entry.ID, entry.Index, len(p.saved))
			}
		}
	}
}

// results pairs each operation with its answer, those of gateways that have crashed too.
func (m *monitor) results(l *ledger, b *block) {
	batches := slices.DeleteFunc(slices.Clone(b.txs), func(tx *txn.Tx) bool { return tx.Batch == nil })
	for results, err := range event.Results(b.Events.Results) {
		m.must(err)
		for i, result := range results.Results {
			m.result(l, &batches[0].Batch.Ops[i], result)
		}
		batches = batches[1:]
	}
}

var codeNames = map[event.Code]string{
	event.Saved: "saved", event.Known: "known", event.Done: "done", event.Conflict: "conflict", event.Barred: "barred",
	event.AfterMissing: "after missing", event.Full: "backpressure", event.PeerFrozen: "peer frozen",
	event.NotFound: "not found", event.TooLate: "too late", event.Rejected: "rejected",
	event.Unsupported: "unsupported",
}

var opNames = [...]string{
	txn.Send: "send", txn.Withdraw: "withdraw", txn.Cancel: "cancel", txn.Vote: "vote", txn.Admin: "admin",
	txn.Join: "join", txn.Leave: "leave", txn.Invoke: "invoke", txn.Keep: "keep",
}

func (m *monitor) result(l *ledger, op *txn.Op, result event.Result) {
	answer, expected := codeNames[result.Code]
	if m.note(opNames[op.Kind]+": "+answer, l, op.Key, max(op.Index, result.Index), result.Detail); !expected {
		m.fail("%s refused a sound operation: %s", l, result.Detail)
	}
	if op.Kind != txn.Send && op.Kind != txn.Withdraw {
		return
	}
	key := sentKey{l.name, op.Service, op.Key}
	fate, due := m.keys[key], result.Code
	switch {
	case fate.index != 0 && op.Kind == txn.Send && op.Digest != fate.digest:
		due = event.Conflict
	case fate.index != 0:
		due = event.Known
	case op.Kind == txn.Withdraw:
		due, m.keys[key] = event.Done, keyFate{barred: true}
	case fate.barred:
		due = event.Barred
	case result.Code == event.Saved:
		m.keys[key] = keyFate{index: result.Index, digest: op.Digest}
		m.saved(l, op, result.Index)
	case result.Code == event.Full && (result.RetryAfter <= 0 || result.Detail == ""):
		m.fail("R8: backpressure on %s names no limit or no time to retry", l)
	case result.Code == event.Unsupported && op.Long:
	case result.Code != event.Full && result.Code != event.PeerFrozen && result.Code != event.AfterMissing:
		due = event.Saved
	}
	if result.Code != due || fate.index != 0 && result.Index != fate.index {
		m.fail("R7: %s answered %s, index %d, for key %s, where %s, index %d, was due", l, answer, result.Index, op.Key,
			codeNames[due], fate.index)
	}
}

func (m *monitor) saved(l *ledger, op *txn.Op, index uint64) {
	if op.After != "" && m.keys[sentKey{l.name, op.Service, op.After}].index == 0 {
		m.fail("R7: %s saved %s before %s", l, op.Key, op.After)
	}
	p := m.pair(contract.Pair{From: contract.Address{Ledger: l.name, Service: op.Service}, To: op.Peer, Lane: op.Lane})
	p.long[index] = op.Long
	if limit := l.peer(op.Peer.Ledger).Send.PairCalls; index > uint64(len(p.verdicts))+limit &&
		watches(op.Service) && !m.excused(m.ledger(op.Peer.Ledger)) {
		m.fail("R8: %s saved index %d with %d decided and a window of %d", l, index, len(p.verdicts), limit)
	}
}

func (m *monitor) verdict(l *ledger, b *block, verdict event.Verdict) {
	pair, index, reason := l.incoming(verdict.Place), verdict.Index, verdict.Reason
	if verdict.WasPending {
		m.secondVerdict(pair, verdict)
		return
	}
	p := m.pair(pair)
	p.deferred[index] = reason == contract.Pending
	m.note("verdict: "+reason.String(), pair, index)
	if p.verdicts = append(p.verdicts, reason); index != uint64(len(p.verdicts)) {
		m.fail("promise 2: %v decided index %d, where %d was next", pair, index, len(p.verdicts))
	}
	if pair.From.Service == poisonService {
		m.fail("R15: %s took a call from a delivery that freezes its sender", l)
	}
	if pair.To.Service == workerService && reason == contract.Executed {
		m.worked(l, pair, verdict)
	}
	if due, barred := map[string]contract.Reason{
		closedService: contract.NotAllowed, missingService: contract.UnknownService,
	}[pair.To.Service]; barred &&
		reason != due && reason != contract.Expired && reason != contract.Cancelled {
		m.fail("R3: %v decided index %d as %s", pair, index, reason)
	}
	early := reason == contract.Stalled &&
		(p.stalled != index || b.env.Time.UnixMilli()-p.stalledMs < l.stallLimit.Milliseconds())
	if early && (pair.To.Service != workerService || p.expiredMs == 0) {
		m.fail("R5: %v rolled back index %d before its stall limit", pair, index)
	}
	if reason == contract.Expired {
		p.expiredMs = b.env.Time.UnixMilli()
	}
	if m.excused(m.ledger(pair.From.Ledger)) {
		return
	}
	if index > uint64(len(p.saved)) {
		m.fail("R11: %v decided index %d, which no finalized block has saved", pair, index)
	}
	call := p.saved[index-1]
	if early {
		if m.seen["call given up for a late worker"]++; call.deadlineMs >= p.expiredMs+l.stallLimit.Milliseconds() {
			m.fail("W4: %v gave up index %d, whose deadline is over a stall limit after the last expiry", pair, index)
		}
	}
	if late := b.env.Time.UnixMilli() > call.deadlineMs; late != (reason == contract.Expired) {
		m.fail("R3: %v decided index %d as %s at %d, and its deadline is %d", pair, index, reason,
			b.env.Time.UnixMilli(), call.deadlineMs)
	}
	if executed, ran := p.executed[index]; ran && (executed != call.id || reason != contract.Executed) {
		m.fail("R3: %v kept an execution of call %x for index %d, which is call %x and is %s", pair, executed, index,
			call.id, reason)
	}
}

func (m *monitor) outcome(l *ledger, outcome event.Outcome) {
	pair, index := l.outgoing(outcome.Place), outcome.Index
	p := m.pair(pair)
	if m.note("outcome", pair, index, outcome.Reason); outcome.Waived {
		m.seen["outcome waived"]++
	}
	mayBeLate := func(i uint64) bool { return p.long[i] && (p.deferred[i] || m.excused(m.ledger(pair.To.Ledger))) }
	switch {
	case !p.inOrder(index, mayBeLate) || index > uint64(len(p.saved)):
		m.fail("promise 2: %v settled index %d, where %d of %d was next", pair, index, p.settled, len(p.saved))
	case m.excused(m.ledger(pair.To.Ledger)):
	case index > uint64(len(p.verdicts)):
		m.fail("R4, R11: %v settled index %d, which no finalized block has decided", pair, index)
	case outcome.Reason != p.verdicts[index-1]:
		m.fail("promise 3: split outcome: %v index %d is %s on the destination and %s on the source", pair, index,
			p.verdicts[index-1], outcome.Reason)
	}
}

func (m *monitor) notice(l *ledger, b *block, notice event.Notice) {
	switch notice.Kind {
	case event.Frozen:
		if m.note("freeze", l, notice.Peer, notice.Text); notice.Peer != m.liar.name ||
			!slices.Contains(m.liar.victims, l) {
			m.fail("R15: %s froze honest %s: %s", l, notice.Peer, notice.Text)
		}
		evidence, kept := b.view.Evidence(notice.Peer)
		if !kept {
			m.fail("R15: %s kept no evidence against %s", l, notice.Peer)
		}
		if m.convictions[string(evidence.Delivery)]++; m.convictions[string(evidence.Delivery)] > 1 && !m.excused(l) {
			m.fail("promise 4: a replay made %s freeze %s again", l, notice.Peer)
		}
	case event.Thawed:
		m.note("thaw", l, notice.Peer)
	case event.Rotated:
		m.note("rotation", l, notice.Peer)
	}
}

// excuseOutage takes all but one interval of a gap before a block off the waits of the calls that are held (R5).
func (m *monitor) excuseOutage(l *ledger, b *block) {
	parent := l.chain[b.env.Height-1]
	lostMs := b.env.Time.UnixMilli() - parent.env.Time.UnixMilli() - l.interval.Milliseconds()
	if lostMs <= 5000 {
		return
	}
	held, _ := parent.view.Held("", 1000)
	for _, status := range held {
		if !status.GetSource() {
			m.seen["outage is excused"]++
			m.pair(parsePair(status.GetPair())).stalledMs += lostMs
		}
	}
}

// stalls checks that the time for which a call is not ready is counted once, from its start, and that
// the calls behind it take no room from other pairs (R5).
func (m *monitor) stalls(l *ledger, b *block) {
	held, _ := b.view.Held("", 1000)
	// The claims of appointments, and of pending calls' outcomes, are not in any status.
	alarmMs := b.view.AlarmMs()
	movable, uncounted := int(b.Stats.Backlog), alarmMs != 0 && alarmMs <= b.env.Time.UnixMilli()
	for _, status := range held {
		movable -= int(status.GetReceived() - status.GetInbound() - status.GetCallback())
		m.seen[status.GetHold().String()]++
		p, index, renewals := m.pair(parsePair(status.GetPair())), status.GetInbound()+1, status.GetRenewals()
		if status.GetHold() == ferryv1.Hold_HOLD_UNACKED && renewals > p.renewals && renewals <= 3 {
			p.mayRestart = true
		}
		if status.GetHold() != ferryv1.Hold_HOLD_NOT_READY && status.GetHold() != ferryv1.Hold_HOLD_WORKER {
			continue
		}
		restarted := p.stalledMs != status.GetHeldSinceUnixMs()
		if p.stalled == index && (restarted && !p.mayRestart || renewals < p.renewals) {
			m.fail("R5: %s started the stall limit of %v index %d again", l, status.GetPair(), index)
		}
		p.stalled, p.stalledMs, p.renewals, p.mayRestart = index, status.GetHeldSinceUnixMs(), renewals, false
	}
	before, _ := l.chain[b.env.Height-1].view.Held("", 1000)
	if uncounted || slices.ContainsFunc(slices.Concat(before, held), func(s *ferryv1.PairStatus) bool {
		return s.GetHeldIndex() > 0
	}) {
		return
	}
	// Held heads claim twice the steps that they have just taken, and one more if the block had no room to ask them
	// all.
	heads := 2 * b.Stats.Resumed
	if b.Stats.Crowded {
		heads++
	}
	// A block that works ahead can both hold a pair and move it.
	if moved := m.movedHeads(l, b); b.Stats.Resumed < moved ||
		b.Stats.Resumed > moved+b.Stats.Saved && !worksAhead(b.env) {
		m.fail("R5: %s counts %d steps of held pairs, and %d of those moved", l, b.Stats.Resumed, moved)
	}
	movable += min(heads, len(held))
	if room := l.broker.Begin(b.state, b.env).Room(); room != l.blockSteps-min(movable, l.blockSteps/2) {
		m.fail("R5: %s leaves %d of %d steps for new calls, with %d messages that can move", l, room,
			l.blockSteps, movable)
	}
}

// movedHeads counts the pairs that were held before a block, and took a step in it.
func (m *monitor) movedHeads(l *ledger, b *block) (moved int) {
	held, _ := l.chain[b.env.Height-1].view.Held("", 1000)
	for _, before := range held {
		after, err := b.view.Pair(before.GetPair())
		if m.must(err); after.GetInbound()+after.GetCallback() > before.GetInbound()+before.GetCallback() {
			moved++
		}
	}
	return moved
}
