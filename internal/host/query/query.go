// Package query runs contracts' Query handlers, and keeps one that is slow, hangs or crashes from harming its node.
package query

import (
	"context"
	"crypto/sha256"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/registry"
)

const (
	// A run is looked at this often.
	lookEvery = 100 * time.Millisecond
	// A run of a Query handler is left behind after queryLooks. Looks are counted, so a pause is not a hang.
	queryLooks = 10
	// A state is slow if it gives fewer than briskReads between two looks, as any chain's node does. A run may wait for
	// that during slowLooks more, which is longer than a gateway waits, so that no app is refused for good for it.
	briskReads = 1000
	slowLooks  = 35
	// queriesAtOnce bounds each service's runs, and so the cores that endless ones can take.
	queriesAtOnce = 2
	// queryWanted is a little less than a gateway waits for an answer.
	queryWanted = 2750 * time.Millisecond
)

// queryID is the hash of a service and an input.
type queryID = [sha256.Size]byte

// Runner runs Query handlers apart from their requests, so that one which never returns holds up no caller, no
// state and no shutdown. Nothing can stop such a run unless it reads state, so it is never started again.
type Runner struct {
	broker *broker.Broker
	logger *slog.Logger
	fatal  fatalQueries

	mu    sync.Mutex
	lanes map[string]*queryLane

	// answering is held for reading by each Answer.
	answering sync.RWMutex
	draining  chan struct{}
}

// queryLane is one service's runs.
type queryLane struct {
	// overdue has each run that is going on, and says whether it has been left behind.
	overdue map[queryID]bool
	waiting []waitingQuery
	// began has the start of each run, and took is the time of the last that ended.
	began map[queryID]time.Time
	took  time.Duration
	// crowdedUntil is a while after a query last waited too long.
	crowdedUntil time.Time
}

// A waitingQuery gets one value on turn, which is nil if it may run.
type waitingQuery struct {
	gone func() error
	came time.Time
	id   queryID
	turn chan<- error
}

// New takes the node's directory, and the stack that ended its last process. Either may be empty.
func New(b *broker.Broker, dir, crash string, logger *slog.Logger) *Runner {
	return &Runner{
		broker: b, logger: logger, fatal: recallFatalQueries(dir, crash, logger), lanes: map[string]*queryLane{},
		draining: make(chan struct{}),
	}
}

var errStopping = connect.NewError(connect.CodeUnavailable, "this node is stopping, and has not begun the query")

// Drain turns all queries away for good, and waits until those that have begun are answered or left behind. It reports
// whether the node has ever had one.
func (q *Runner) Drain() (used bool) {
	close(q.draining)
	q.answering.Lock()
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.lanes) > 0
}

// Answer runs a service's Query handler on one input. The state is not read after it returns.
func (q *Runner) Answer(
	ctx context.Context, final kv.Reader, current *registry.Registry, service string, input []byte,
) ([]byte, error) {
	if current.Service(service) == nil {
		return nil, broker.ErrNoQuery
	}
	if !q.answering.TryRLock() {
		return nil, errStopping
	}
	defer q.answering.RUnlock()
	id := sha256.Sum256(append(codec.AppendBytes(nil, service), input...))
	if err := q.fatal.refusal(service, id); err != nil {
		return nil, err
	}
	if err := q.enter(ctx, service, id); err != nil {
		return nil, err
	}
	looks := time.NewTicker(lookEvery)
	defer looks.Stop()

	state := &lentState{reader: final}
	defer state.recall()
	var output []byte
	var refusal, unreadable error
	ended := make(chan struct{})
	go func() {
		defer q.change(service, func(overdue map[queryID]bool) {
			delete(overdue, id)
			close(ended)
		})
		defer kv.Catch(&unreadable)
		labelQuery(ctx, service, id)
		output, refusal = q.broker.View(state).QueryContract(service, input)
	}()
	for looked, slowed := 0, 0; looked < queryLooks; {
		select {
		case <-ended:
			if slowed >= slowLooks {
				return nil, refuseQuery(service, "reads more than this node's state gives in time")
			} else if unreadable != nil {
				panic(unreadable)
			}
			return output, refusal
		case <-looks.C:
			switch reads, waiting := state.look(); {
			case !waiting || reads >= briskReads:
				looked++
			case reads > 0: // One read may last for any time.
				if slowed++; slowed == slowLooks {
					state.recall()
				}
			}
		}
	}
	q.change(service, func(overdue map[queryID]bool) {
		select {
		case <-ended:
		default:
			overdue[id] = true
		}
	})
	q.logger.Error("a Query handler has not returned, and this node refuses that input until it does",
		"service", service, "input_bytes", len(input))
	return nil, refuseQuery(service, "has not returned for this input")
}

func refuseQuery(service, why string) error {
	return connect.Errorf(connect.CodeFailedPrecondition, "the Query handler of %s %s", service, why)
}

// enter waits until a run may begin. Queries go in the order in which they came.
func (q *Runner) enter(ctx context.Context, service string, id queryID) error {
	turn := make(chan error, 1)
	gone := func() error {
		select {
		case <-q.draining:
			return errStopping
		case <-ctx.Done():
			return connect.NewError(connect.CodeCanceled, "the caller has gone")
		default:
			return nil
		}
	}
	q.mu.Lock()
	lane := q.lanes[service]
	if lane == nil {
		lane = &queryLane{overdue: map[queryID]bool{}, began: map[queryID]time.Time{}}
		q.lanes[strings.Clone(service)] = lane
	}
	lane.waiting = append(lane.waiting, waitingQuery{gone, time.Now(), id, turn})
	lane.admit(service)
	q.mu.Unlock()
	select {
	case err := <-turn:
		return err
	case <-ctx.Done():
	case <-q.draining:
	}
	q.change(service, func(map[queryID]bool) {})
	return <-turn
}

// admit puts last those whose answers would come too late. In a long queue, every run would otherwise be in vain.
// The next oldest has no time to spare for a distant gateway or a slower run, so then the youngest go first.
func (lane *queryLane) admit(service string) {
	now := time.Now()
	late := now.Add(lane.took - queryWanted)
	if len(lane.waiting) > 0 && lane.waiting[0].came.Before(late) {
		lane.crowdedUntil = now.Add(queryWanted)
	}
	if now.Before(lane.crowdedUntil) {
		slices.Reverse(lane.waiting)
		lane.admitSince(service, late)
		slices.Reverse(lane.waiting)
	}
	lane.admitSince(service, late)
	lane.admitSince(service, time.Time{})
}

// admitSince refuses those that cannot run, and lets in those that came since a time. One input has one run at a time,
// since a caller that asks again cannot know yet that the first will never end.
func (lane *queryLane) admitSince(service string, since time.Time) {
	stuck := len(lane.overdue) >= queriesAtOnce && !slices.Contains(slices.Collect(maps.Values(lane.overdue)), false)
	lane.waiting = slices.DeleteFunc(lane.waiting, func(w waitingQuery) bool {
		switch overdue, running := lane.overdue[w.id]; {
		case w.gone() != nil:
			w.turn <- w.gone()
		case overdue:
			w.turn <- refuseQuery(service, "has not returned for this input")
		case stuck:
			w.turn <- refuseQuery(service, "has not returned for earlier inputs, and takes no more until it does")
		case running || len(lane.overdue) >= queriesAtOnce || w.came.Before(since):
			return false
		default:
			lane.overdue[w.id], lane.began[w.id] = false, time.Now()
			w.turn <- nil
		}
		return true
	})
}

// change edits a service's runs, and looks again at those that wait.
func (q *Runner) change(service string, edit func(overdue map[queryID]bool)) {
	q.mu.Lock()
	defer q.mu.Unlock()
	lane := q.lanes[service]
	edit(lane.overdue)
	for id, began := range lane.began {
		if _, running := lane.overdue[id]; !running {
			lane.took = time.Since(began)
			delete(lane.began, id)
		}
	}
	lane.admit(service)
}

// lentState is a state that can be taken back from a run, whose next read then ends it.
type lentState struct {
	mu     sync.Mutex
	reader kv.Reader
	// steps is odd during a read, and seen is what it was at the last look.
	steps atomic.Uint64
	seen  uint64
}

// look counts the reads begun since the last look, and reports whether the run waits for a disk or a chain's node.
func (s *lentState) look() (reads uint64, waiting bool) {
	before := s.seen
	s.seen = s.steps.Load()
	return (s.seen+1)/2 - (before+1)/2, s.seen%2 == 1
}

func (s *lentState) Get(key []byte) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.reader == nil {
		panic(kv.Failure{Err: errors.New("the query is overdue")})
	}
	s.steps.Add(1)
	defer s.steps.Add(1)
	return s.reader.Get(key)
}

func (s *lentState) recall() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reader = nil
}
