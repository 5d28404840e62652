package offer

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/gateway/feed"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// modelLedger is a real broker, whose blocks a test makes by the time of its bubble.
type modelLedger struct {
	*brokertest.Ledger
	t    *testing.T
	feed *feed.Feed
	// beforeRead, if set, may hold up a read of inboxes, and refuses may turn an operation away at the gateway.
	beforeRead func()
	refuses    func(*txn.Op) *ferryv1.Failure

	mu    sync.Mutex
	queue []submission
}

type submission struct {
	ops     []txn.Op
	replies chan []submit.Reply
}

func newModelLedger(t *testing.T, l *brokertest.Ledger) *modelLedger {
	m := &modelLedger{Ledger: l, t: t, feed: feed.New(l.Env.Interval, time.Minute)}
	m.feed.Start(&ledgerv1.InfoResponse{Height: l.Env.Height, TimeUnixMs: l.Env.Time.UnixMilli()}, time.Now())
	return m
}

const roomySteps, crowdedSteps = 20_000, 32

// filler takes a step, and does nothing.
var filler = txn.Op{Kind: txn.Swamped, Service: "echo"}

// step makes a block so long after the last. A crowded one has no room for any of the worker's operations.
func (m *modelLedger) step(after time.Duration, crowded bool) brokertest.Block {
	time.Sleep(after)
	m.mu.Lock()
	defer m.mu.Unlock()
	var taken []submission
	var batches [][]byte
	if m.Env.Steps = roomySteps; crowded {
		m.Env.Steps = crowdedSteps
		batches = append(batches, m.Sign("gateway", slices.Repeat([]txn.Op{filler}, crowdedSteps*3/4)...))
	} else {
		taken, m.queue = m.queue, nil
	}
	for _, s := range taken {
		batches = append(batches, m.Sign("gateway", s.ops...))
	}
	m.Env.Time = m.Env.Time.Add(after - m.Env.Interval)
	block := m.Step(batches...)
	m.feed.Publish(&ledgerv1.Block{
		Height: m.Env.Height, TimeUnixMs: block.TimeMs, Offers: block.Events.Offers, Verdicts: block.Events.Verdicts,
	})
	results := block.Results
	for _, s := range taken {
		var replies []submit.Reply
		for _, result := range results[:len(s.ops)] {
			replies = append(replies, submit.Reply{Code: result.Code, Height: m.Env.Height})
		}
		s.replies <- replies
		results = results[len(s.ops):]
	}
	return block
}

// modelGateway is one life of a gateway. Once that has ended, nothing of its reaches the ledger.
type modelGateway struct {
	Gateway
	*modelLedger
	life   context.Context
	server *Server
}

func (m *modelLedger) newServer(life context.Context) *Server {
	limits := submit.LimitsFor(roomySteps, m.Env.Bytes, m.Env.Interval, 0)
	srv := New(nil, m.Name, limits, m.feed, slog.New(slog.DiscardHandler))
	srv.gateway = modelGateway{modelLedger: m, life: life, server: srv}
	return srv
}

func (modelGateway) Revoked(context.Context) error { return nil }
func (modelGateway) MaxOpBytes() int               { return 1 << 20 }
func (modelGateway) LatelyStrained() bool          { return false }
func (modelGateway) Rules() uint32                 { return modelRules }

func (modelGateway) Service(name string) *registry.Service {
	return &registry.Service{Name: name, Contract: workerContract}
}

func (g modelGateway) Registered(_ context.Context, _ string) (*registry.Service, *ferryv1.Failure) {
	return g.Service("worker"), nil
}

func (g modelGateway) Blocks(ctx context.Context, from uint64, visit func(*ledgerv1.Block) error) error {
	for ; ; from++ {
		block, err := g.feed.Await(ctx, from)
		if err == nil {
			g.server.NoteSigns(block)
			err = visit(block)
		}
		if err != nil {
			return err
		}
	}
}

func (g modelGateway) Held(
	_ context.Context, _ uint64, req *ledgerv1.HeldRequest,
) (*ledgerv1.HeldResponse, *ferryv1.Failure) {
	g.mu.Lock()
	defer g.mu.Unlock()
	pairs, _ := g.View().Held(req.Service, int(req.Limit))
	return &ledgerv1.HeldResponse{Height: g.Env.Height, Pairs: pairs}, nil
}

// Inbox leaves out a hidden call, as a node does one whose documents the worker would not read.
func (g modelGateway) Inbox(
	_ context.Context, _ uint64, req *ledgerv1.InboxRequest,
) (*ledgerv1.InboxResponse, *ferryv1.Failure) {
	if g.beforeRead != nil {
		g.beforeRead()
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	view := g.View()
	baton := view.Baton(req.Service)
	res := &ledgerv1.InboxResponse{Height: g.Env.Height, Holder: uint64(baton.Holder), Version: baton.Version}
	for _, shift := range baton.Crew {
		res.Crew = append(res.Crew, uint64(shift))
	}
	for _, kept := range baton.Kept {
		res.Crew = append(res.Crew, uint64(kept.Shift))
		res.Kept = append(res.Kept, &ferryv1.Pair{From: kept.Peer.String(), Lane: uint32(kept.Lane)})
	}
	for _, asked := range req.Pairs {
		inbox := new(ledgerv1.Inbox)
		if status, _ := view.Pair(asked.Pair); status.GetRound() == asked.Round {
			inbox.Through = asked.After
		}
		var err error
		if inbox.Pair, inbox.Calls, err = view.Inbox(asked.Pair, inbox.Through, int(asked.Limit)); err != nil {
			g.t.Error(err)
		}
		for _, call := range inbox.Calls {
			inbox.Through = call.Index
		}
		inbox.Calls = slices.DeleteFunc(inbox.Calls, func(c *ferryv1.WaitingCall) bool {
			return string(c.Payload) == hiddenCall
		})
		res.Inboxes = append(res.Inboxes, inbox)
	}
	return res, nil
}

func (g modelGateway) Submit(_ context.Context, entries []submit.Entry) (int, func() []submit.Reply) {
	s := submission{replies: make(chan []submit.Reply, 1)}
	for _, e := range entries {
		if g.refuses != nil && g.refuses(&e.Op) != nil {
			refusals := slices.Repeat([]submit.Reply{{Failure: g.refuses(&e.Op)}}, len(entries))
			return len(entries), func() []submit.Reply { return refusals }
		}
		s.ops = append(s.ops, e.Op)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(entries) == 0 {
		s.replies <- nil
	} else if g.life.Err() == nil {
		g.queue = append(g.queue, s)
	}
	return 0, func() []submit.Reply {
		select {
		case replies := <-s.replies:
			return replies
		case <-g.life.Done():
			return slices.Repeat([]submit.Reply{{Failure: cause.Unavailable("the gateway is dead")}}, len(entries))
		}
	}
}
