package relay

import (
	"math/rand/v2"
	"sync"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/relay/decide"
	"tidewater.example/ferry/internal/transport/wake"
)

const (
	// checkEvery spaces a route's checks, since each node of either ledger may ask for one.
	checkEvery = 500 * time.Millisecond
	// A relay that does not carry a route audits its ends at one summons in auditOdds.
	auditOdds = 8
)

// duty is a link's part as the source of routes. A relay on duty hears all their heads, and opens a track for each
// that moves.
type duty struct {
	mu sync.Mutex
	// rank is the one that the relay acts in.
	rank int
	// level has the head at which each route was when its track closed for want of work.
	level map[string]mark
}

type mark struct {
	segment uint64
	link    [32]byte
}

func (l *link) rank() int {
	l.duty.mu.Lock()
	defer l.duty.mu.Unlock()
	return l.duty.rank
}

func (l *link) setRank(rank int) {
	l.duty.mu.Lock()
	before := l.duty.rank
	l.duty.rank = rank
	l.duty.mu.Unlock()
	if rank == before {
		return
	}
	l.relay.config.Logger.Debug("duty changed", "ledger", l.name, "rank", rank)
	l.watchHeads()
	for _, t := range l.relay.allTracks() {
		if t.source == l {
			t.step(nil)
		}
	}
}

// watchHeads follows a change of the rank, the stream or the topology.
func (l *link) watchHeads() {
	l.duty.mu.Lock()
	defer l.duty.mu.Unlock()
	var peers []string
	if l.duty.rank < decide.Watchers {
		peers = l.relay.view.Load().names
	}
	if s := l.stream.Load(); s != nil {
		s.watchAll(peers)
	}
}

// isWork reports whether a head calls for a track.
func (l *link) isWork(head *ledgerv1.Head) bool {
	told := mark{segment: head.GetSegment()}
	copy(told.link[:], head.GetLink())
	l.duty.mu.Lock()
	defer l.duty.mu.Unlock()
	return l.duty.rank < decide.Watchers && told.segment > 0 && told != l.duty.level[head.GetPeer()]
}

// closeIfIdle leaves the route to the link's watch. An adopter's is left to the source's summonses.
func (t *track) closeIfIdle(now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	status := t.core.Status()
	level := t.from != nil && t.to != nil && t.told.head == t.told.cursor && status.Head == status.Pending
	if t.closed || now-t.busyAt < trackLinger || !level && status.Rank < decide.Watchers {
		return
	}
	if level {
		t.source.duty.mu.Lock()
		t.source.duty.level[t.destination.name] = mark{status.Head, status.HeadLink}
		t.source.duty.mu.Unlock()
	}
	t.retire()
}

// check has the relay look at a route whose answers are overdue. A node in use may be hiding a head or claiming a
// delivery, which only an audit shows.
func (r *relay) check(w way) {
	r.open(w, func(t *track, now time.Duration) {
		if now < t.mayCheckAt {
			return
		}
		t.mayCheckAt = now + checkEvery
		r.metrics.checks.Inc()
		t.core.Summoned(now)
		if (t.carrying || rand.IntN(auditOdds) == 0) && t.auditable() && t.told.unevenAt == 0 {
			t.source.auditIfRested(now)
			t.destination.auditIfRested(now)
		}
	})
}

// expectHead takes another node's word for a new segment. If the node in use does not tell of it too, it is asked for
// a sign of life, and then audited.
func (l *link) expectHead(peer string, segment uint64) {
	s := l.stream.Load()
	lacks := func() bool {
		l.duty.mu.Lock()
		onDuty, told := l.duty.rank < decide.Watchers, l.duty.level[peer].segment
		l.duty.mu.Unlock()
		if t := l.relay.findTrack(way{l.name, peer}); t != nil {
			told = t.account().head
		}
		return onDuty && told < segment && l.stream.Load() == s && l.relay.view.Load().ledgers[peer] != nil
	}
	if s == nil || len(l.nodes) == 1 || !lacks() || l.expecting.Swap(true) {
		return
	}
	l.relay.workers.Go(func() {
		defer l.expecting.Store(false)
		if !wake.Sleep(s.ctx, decide.NodeSpread) || !lacks() {
			return
		}
		if s.probe(); wake.Sleep(s.ctx, l.skew()+auditGrace) && lacks() {
			l.auditIfRested(l.relay.now())
		}
	})
}
