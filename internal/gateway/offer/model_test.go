package offer

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

const (
	modelRules = broker.NewestRules
	modelLimit = registry.DefaultStallLimit
	// Any other payload is the time that its call takes.
	hiddenCall, hungCall = "hidden", "24h"
)

// A modelCall has what the worker and the ledger did with a call.
type modelCall struct {
	payload string
	// inHand is the time of all its tries.
	tries  int
	inHand time.Duration
	// heldPair is the part of that since firstAt, when it became its pair's first.
	heldPair time.Duration
	firstAt  time.Time
	// decided is closed at its verdict, which took so long from firstAt.
	decided chan struct{}
	reason  contract.Reason
	took    time.Duration
}

// modelCalls are known by lane and index.
type modelCalls struct {
	mu    sync.Mutex
	calls map[[2]uint64]*modelCall
}

// modelWorker begins runs of one call in order, and keeps to its concurrency.
type modelWorker struct {
	hands  int
	shared bool
	runs   chan modelRun
	// rounds has what ends the runs of each lane, once it restarts.
	rounds map[uint32]chan struct{}

	*modelCalls
	round    uint64
	outlived []*ferryv1.UnfinishedRun
}

type modelRun struct {
	*ferryv1.Run
	void chan struct{}
}

func (w *modelWorker) Send(res *ferryv1.OffersResponse) error {
	w.round = cmp.Or(res.Round, w.round)
	for _, run := range res.Runs {
		lane := run.Pair.Lane
		if w.round = run.Round; run.Restart {
			if void := w.rounds[lane]; void != nil {
				close(void)
			}
			w.rounds[lane] = make(chan struct{})
		}
		w.runs <- modelRun{run, w.rounds[lane]}
	}
	return nil
}

// serve has one stream, until its context or the gateway ends that.
func (w *modelWorker) serve(ctx context.Context, srv *Server) {
	ctx, end := context.WithCancel(ctx)
	req := &ferryv1.OffersRequest{
		Service: "worker", Concurrency: uint32(w.hands), MaxRun: 1, AwaitsVoid: true, Shared: w.shared,
		Replaces: w.round, Outlived: w.outlived,
	}
	w.runs, w.rounds, w.outlived = make(chan modelRun, maxAhead), map[uint32]chan struct{}{}, nil
	var hands sync.WaitGroup
	for range w.hands {
		hands.Go(func() {
			for {
				select {
				case run := <-w.runs:
					w.try(ctx, srv, run)
				case <-ctx.Done():
					return
				}
			}
		})
	}
	_ = srv.Offers(ctx, req, w) // The worker opens another, whatever ended it.
	end()
	hands.Wait()
}

func (w *modelWorker) try(ctx context.Context, srv *Server, run modelRun) {
	if ctx.Err() != nil {
		return
	}
	index, ballot := run.Offers[0].Index, &ferryv1.Ballot{Pair: run.Pair, Round: run.Round}
	call, began := w.calls[[2]uint64{uint64(run.Pair.Lane), index}], time.Now()
	takes, _ := time.ParseDuration(call.payload)
	cast := func(ballot *ferryv1.Ballot) {
		_, _ = srv.Vote(ctx, &ferryv1.VoteRequest{Ballots: []*ferryv1.Ballot{ballot}}, time.Now())
	}
	done, beat := time.After(takes), time.Tick(txn.SignEvery)
	for busy := true; busy; {
		select {
		case <-beat:
			go cast(&ferryv1.Ballot{Pair: run.Pair, Round: run.Round})
			continue
		case <-done:
			ballot.Votes = []*ferryv1.Vote{{Index: index}}
		case <-call.decided:
			ballot.Dropped = true
		case <-run.void:
			ballot.Dropped = true
		case <-ctx.Done():
			ballot.Dropped = true
		}
		busy = false
	}
	cast(ballot)
	w.mu.Lock()
	defer w.mu.Unlock()
	if call.inHand += time.Since(began); !call.firstAt.IsZero() {
		call.heldPair += min(time.Since(began), time.Since(call.firstAt))
	}
	if call.tries++; ctx.Err() != nil {
		w.outlived = append(w.outlived, &ferryv1.UnfinishedRun{Pair: run.Pair, Round: run.Round, Index: index})
	}
}

// work serves until ctx ends. A stream lasts up to twice any gap, and then it, its gateway or the worker dies.
func (w *modelWorker) work(ctx context.Context, l *modelLedger, random *rand.Rand, gap time.Duration) {
	for ctx.Err() == nil {
		life, kill := context.WithCancel(ctx)
		stream, cut := context.WithCancel(life)
		fault := random.IntN(3)
		if gap > 0 {
			time.AfterFunc(time.Duration(random.Int64N(int64(2*gap))), [...]func(){cut, kill, cut}[fault])
		}
		if w.serve(stream, l.newServer(life)); fault == 2 {
			w.round, w.outlived = 0, nil
		}
		cut()
		wake.Sleep(ctx, 100*time.Millisecond)
		kill()
	}
}

// A weather gives the time until a block, and says whether that is crowded.
type weather func(random *rand.Rand, block int) (after time.Duration, crowded bool)

func calm(*rand.Rand, int) (time.Duration, bool) { return time.Second, false }

// Votes wait for room for up to three limits, and some blocks take over five seconds.
func strained(random *rand.Rand, block int) (time.Duration, bool) {
	return time.Second + time.Duration(random.IntN(5))*time.Duration(block/45%2)*time.Second, block%45 >= 15
}

// A model is a ledger that has received calls for its worker.
type model struct {
	*modelLedger
	*modelCalls
}

// newModel takes each lane's payloads.
func newModel(t *testing.T, lanes ...[]string) model {
	ledgers := brokertest.New(t, brokertest.Terms(),
		brokertest.Spec{Name: "a", Rules: modelRules}, brokertest.Spec{Name: "b", Rules: modelRules})
	calls := map[[2]uint64]*modelCall{}
	var sends []txn.Op
	for lane, payloads := range lanes {
		for index, payload := range payloads {
			place := [2]uint64{uint64(lane), uint64(index + 1)}
			calls[place] = &modelCall{payload: payload, decided: make(chan struct{})}
			sends = append(sends, txn.Op{
				Kind: txn.Send, Service: "echo", Key: fmt.Sprint(lane, "/", index), Peer: txn.AddressOf("b/worker"),
				Lane: uint8(lane), Timeout: 24 * time.Hour, Body: []byte(payload),
			})
		}
		calls[[2]uint64{uint64(lane), 1}].firstAt = time.Now()
	}
	ledgers[0].Do(sends...)
	ledgers[1].Receive(ledgers[0])
	return model{newModelLedger(t, ledgers[1]), &modelCalls{calls: calls}}
}

// play makes blocks beside some copies of the worker, until all calls are decided.
func (m model) play(blocks weather, random *rand.Rand, copies ...func(context.Context)) map[[2]uint64]*modelCall {
	ctx, stop := context.WithCancel(m.t.Context())
	var working sync.WaitGroup
	defer working.Wait()
	defer stop()
	for _, work := range copies {
		working.Go(func() { work(ctx) })
	}
	for block, open := 0, len(m.calls); open > 0; block++ {
		if block == 5000 {
			held, _ := m.View().Held("", 10)
			m.t.Fatalf("these pairs are held for good: %v", held)
		}
		for verdict, err := range event.Verdicts(m.step(blocks(random, block)).Events.Verdicts) {
			if err != nil {
				m.t.Fatal(err)
			}
			call := m.calls[[2]uint64{uint64(verdict.Pair.Lane), verdict.Index}]
			m.modelCalls.mu.Lock()
			if next := m.calls[[2]uint64{uint64(verdict.Pair.Lane), verdict.Index + 1}]; next != nil {
				next.firstAt = time.Now()
			}
			call.reason, call.took, open = verdict.Reason, time.Since(call.firstAt), open-1
			m.modelCalls.mu.Unlock()
			close(call.decided)
		}
	}
	return m.calls
}

// runModel plays one seed.
func runModel(t *testing.T, seed uint64, blocks weather, gap time.Duration) map[[2]uint64]*modelCall {
	random := rand.New(rand.NewPCG(seed, 0))
	w := &modelWorker{hands: 1 + random.IntN(3), shared: seed%2 == 0}
	lanes := make([][]string, 5)
	for lane := range lanes {
		for range 3 {
			payload := [...]string{"10ms", "10ms", "2s", "16s", "28s", hungCall, hiddenCall}[random.IntN(7)]
			lanes[lane] = append(lanes[lane], payload)
		}
	}
	m := newModel(t, lanes...)
	w.modelCalls = m.modelCalls
	return m.play(blocks, random,
		func(ctx context.Context) { w.work(ctx, m.modelLedger, rand.New(rand.NewPCG(seed, 1)), gap) })
}

// Real streams and a real broker serve calls that are quick, slow, hung or never offered.
func TestACallStallsOnlyIfItsServiceHoldsItForAWholeLimitW6(t *testing.T) {
	for name, test := range map[string]struct {
		blocks weather
		// gap is the usual life of a stream, and mostInHand what a hung call may take of its worker's time.
		gap, mostInHand time.Duration
	}{
		"calm":                     {calm, 0, modelLimit + 2*time.Second},
		"votes wait for room":      {strained, 0, 5 * modelLimit},
		"streams are cut often":    {calm, 3 * time.Second, 3 * modelLimit},
		"streams are cut at times": {calm, 40 * time.Second, 6 * modelLimit},
	} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint(name, ", seed ", seed), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					for place, call := range runModel(t, seed, test.blocks, test.gap) {
						sound := call.payload != hungCall && call.payload != hiddenCall
						switch stalled := call.reason == contract.Stalled; {
						case sound && stalled && call.tries <= txn.MaxRenewals:
							t.Errorf("call %v has stalled with no grounds: %+v", place, *call)
						case call.payload == hungCall && call.tries <= txn.MaxRenewals && call.inHand < modelLimit:
							t.Errorf("call %v has not had a whole limit: %+v", place, *call)
						case !sound && !stalled, call.payload == hungCall && call.heldPair > test.mostInHand:
							t.Errorf("call %v has held its pair for too long: %+v", place, *call)
						}
					}
				})
			})
		}
	}
}
