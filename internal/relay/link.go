package relay

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/relay/decide"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/wake"
)

const (
	firstRedial = 20 * time.Millisecond
	lastRedial  = time.Second
	// ping is rare, because nothing that has work waits for it.
	ping = 25 * time.Second
)

// A link is the relay's connection to one ledger.
type link struct {
	relay  *relay
	name   string
	nodes  []ledger.Node
	client *ledger.Client
	// ctx ends when the link is closed.
	ctx    context.Context
	cancel context.CancelFunc
	// stream is nil unless the ledger has answered on it.
	stream    atomic.Pointer[stream]
	fetches   *semaphore.Weighted
	errands   *semaphore.Weighted
	tails     tails
	delay     delay
	announced announced
	duty      duty
	// probes has each lender's places for them, as a *semaphore.Weighted.
	probes sync.Map
	// users counts the tracks, posts and errands that need the link. The last let go at usedAt.
	users  int
	usedAt time.Duration
	// mayDoubtAt is when the nodes may next be compared.
	mayDoubtAt atomic.Int64
	// inquiredAt is when all the nodes were last asked anything, or zero.
	inquiredAt atomic.Int64
	mayAuditAt atomic.Int64
	// lateMidway has when an audit last found each node at fault in the middle of a message. It belongs to the audit.
	lateMidway map[string]time.Duration
	// These say that audit and expectHead are at work.
	auditing, expecting atomic.Bool
}

func newLink(r *relay, name string, nodes []ledger.Node) (*link, error) {
	l := &link{relay: r, name: name, nodes: nodes, fetches: semaphore.NewWeighted(maxFetches)}
	l.lateMidway, l.errands = map[string]time.Duration{}, semaphore.NewWeighted(maxErrands)
	l.duty.rank, l.duty.level = max(r.view.Load().rank(name, r.config.Name), decide.Watchers), map[string]mark{}
	client, err := ledger.Dial(ledger.Config{
		Name: name, Nodes: nodes, Key: r.config.Key, Ping: ping, OnDemand: true, Logger: r.config.Logger,
		Network: r.config.Network,
		// A slow read is seldom sent to a second node: that would add to a busy machine or a full link.
		Patience: fetchSilence,
		// Probes on all of a wide fleet's links would be as many packets as its deliveries.
		Unprobed: func() bool { return l.rank() >= decide.Watchers },
	})
	if err != nil {
		return nil, err
	}
	l.client = client
	l.ctx, l.cancel = context.WithCancel(r.ctx)
	return l, nil
}

// run keeps a stream open until the link is closed. It logs changes, not attempts.
func (l *link) run() {
	defer l.client.Close()
	log := l.relay.config.Logger.With("ledger", l.name)
	reported, failures := "", 0
	// refusers are the nodes that have refused the relay since it last reached one. Too few of them may be lying.
	refusers := map[string]bool{}
	retry := wake.Backoff{First: firstRedial, Most: lastRedial}
	for {
		began, reached, node := time.Now(), false, l.client.Node().Name
		err := l.serve(func() {
			if reported != "" {
				log.Info("ledger reached")
			}
			reported, reached, failures = "", true, 0
			clear(refusers)
		})
		if l.ctx.Err() != nil {
			return
		}
		if ledger.Refusal(err) {
			refusers[node] = true
		}
		refused := ledger.Refusal(err) && l.client.AreEnough(l.ctx, slices.Collect(maps.Keys(refusers)))
		kind := "ledger unreachable"
		if refused {
			kind = "ledger refuses this relay; its admin must register the relay's name and key"
		}
		failures++
		othersMayAnswer := reached || ledger.Refusal(err) || failures < len(l.nodes)
		if othersMayAnswer && len(l.nodes) > 1 && !refused {
			log.Info("moving to another node", "reason", err)
		} else if kind != reported {
			log.Warn(kind, "error", err)
			reported = kind
		}
		if time.Since(began) > lastRedial {
			retry.Reset()
		}
		if !retry.Wait(l.ctx) {
			return
		}
	}
}

// serve runs one stream to its end.
func (l *link) serve(reached func()) error {
	ctx, cancel := context.WithCancelCause(l.ctx)
	defer cancel(nil)
	carry, err := l.client.Carry(ctx)
	if err != nil {
		return err
	}
	s := newStream(ctx, cancel, l.relay.now, l.relay.strained)
	s.moved, s.midway, s.unsentName = carry.Moved, carry.Midway, l.relay.config.Name
	l.askAhead(s)
	written := make(chan struct{})
	go func() {
		defer close(written)
		s.write(carry)
	}()
	greeting, greeted := context.WithCancel(ctx)
	go s.expectGreeting(greeting)
	defer func() {
		greeted()
		cancel(nil)
		carry.Close()
		<-written
		l.setStream(nil)
	}()
	s.probe()
	for {
		response, err := carry.Receive()
		if err != nil {
			if errors.Is(context.Cause(ctx), errSilent) {
				l.client.Move()
				return errSilent
			}
			return err
		}
		if echo, now := time.Duration(response.GetEcho()), l.relay.now(); s.heard(echo) {
			s.learnTimetable(response)
			l.delay.set(now, now-echo-s.shortestTrip())
		}
		// It is before the stream counts as open, so that a route does not offer the last one first.
		if err := l.hearAnnouncement(response.GetAnnouncement()); err != nil {
			l.client.Shun()
			return err
		}
		if l.stream.Load() == nil {
			greeted()
			reached()
			l.setStream(s)
			l.relay.workers.Go(func() { l.runErrands(ctx) })
		}
		l.dispatch(response)
	}
}

// askAhead has a new stream's greeting bring the tracks' heads and cursors, which spares each a round trip.
func (l *link) askAhead(s *stream) {
	for _, t := range l.relay.allTracks() {
		if t.source == l {
			s.watchOutgoing(t.destination.name, ledgerv1.Interest_INTEREST_PROGRESS)
		} else if t.destination == l {
			s.watchIncoming(t.source.name, ledgerv1.Interest_INTEREST_PROGRESS)
		}
	}
}

func (l *link) setStream(s *stream) {
	if l.stream.Swap(s) == s {
		return
	}
	l.watchHeads()
	for _, t := range l.relay.allTracks() {
		if t.source == l || t.destination == l {
			t.step(nil)
		}
	}
}

func (l *link) dispatch(response *ledgerv1.CarryResponse) {
	block := 0
	for _, head := range response.GetHeads() {
		block += weight(head)
	}
	for _, head := range response.GetHeads() {
		if w := (way{l.name, head.GetPeer()}); l.isWork(head) {
			l.relay.open(w, func(t *track, now time.Duration) { t.head(now, head, block) })
		} else if t := l.relay.findTrack(w); t != nil && t.source == l {
			t.step(func(now time.Duration) { t.head(now, head, block) })
		}
	}
	for _, cursor := range response.GetCursors() {
		if t := l.relay.findTrack(way{cursor.GetPeer(), l.name}); t != nil && t.destination == l {
			t.cursor(cursor)
		}
	}
}

// roundTrip is zero while the ledger is not reached.
func (l *link) roundTrip() time.Duration { return l.stream.Load().roundTrip() }

// spread is how far apart the ledger's nodes may see one event.
func (l *link) spread() time.Duration {
	if len(l.nodes) == 1 {
		return 0
	}
	return decide.NodeSpread
}
