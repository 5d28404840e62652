package host

import (
	"context"
	"crypto/sha256"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/host/querier"
	"tidewater.example/ferry/internal/wire/kv"
)

const (
	// A run of a Query handler is left behind after queryLooks. Looks are counted, so a pause is not a hang.
	queryLooks = 10
	// readsToALook is far fewer than a machine with a core to spare makes between two.
	readsToALook = 64
	// queriesAtOnce bounds each service's runs, and so the cores that endless ones can take.
	queriesAtOnce = 2
	// awaitedQueries bounds the runs of all services that are not left behind, since each is a process.
	awaitedQueries = 16
	// A run that is left behind is stopped when another needs its place, or after this long.
	overdueFor = time.Minute
)

// queryID is the hash of an input.
type queryID = [sha256.Size]byte

// queries runs Query handlers apart from their requests, so that one which never returns holds up no caller, no
// state and no shutdown. Its input is refused for as long as it runs.
type queries struct {
	broker  *broker.Broker
	logger  *slog.Logger
	awaited chan struct{}

	mu    sync.Mutex
	lanes map[string]*queryLane
}

// queryLane is one service's runs.
type queryLane struct {
	runs map[queryID]*queryRun
	// changed is closed and replaced when those change.
	changed chan struct{}
}

type queryRun struct {
	overdue bool
	stop    context.CancelFunc
}

func newQueries(config Config) *queries {
	return &queries{
		broker: config.Broker, logger: config.Logger, awaited: make(chan struct{}, awaitedQueries),
		lanes: map[string]*queryLane{},
	}
}

// answer runs a service's Query handler on one input. The state is not read after it returns.
func (q *queries) answer(ctx context.Context, r reading, service string, input []byte) ([]byte, error) {
	if r.Registry().Service(service) == nil {
		return nil, broker.ErrNoQuery
	}
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	id, run := sha256.Sum256(input), &queryRun{stop: stop}
	if err := q.enter(ctx, service, id, run); err != nil {
		stop()
		return nil, err
	}
	leave := func() {
		stop()
		q.change(service, func(runs map[queryID]*queryRun) {
			if runs[id] == run {
				delete(runs, id)
			}
		})
	}
	q.awaited <- struct{}{}
	defer func() { <-q.awaited }()
	query, err := querier.Prepare(q.broker)
	if err != nil {
		leave()
		q.logger.Warn("a query cannot run", "service", service, "error", err)
		return nil, connect.Errorf(connect.CodeUnavailable, "%v", err)
	}

	state := &lentState{reader: r.state}
	defer state.recall()
	var output []byte
	var refusal, unreadable error
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		defer leave()
		defer kv.Catch(&unreadable)
		if output, refusal = query(running, state, service, input); errors.Is(refusal, querier.ErrCrashed) {
			q.logger.Error("a Query handler has ended its process", "service", service, "input_bytes", len(input))
			refusal = refuseQuery(service, refusal.Error())
		}
	}()
	looks := time.NewTicker(lookEvery)
	defer looks.Stop()
	if awaitQuery(ctx, ended, looks.C, state.takeCount) {
		if unreadable != nil {
			panic(unreadable)
		}
		return output, refusal
	}
	time.AfterFunc(overdueFor, stop)
	q.change(service, func(map[queryID]*queryRun) { run.overdue = true })
	q.logger.Error("a Query handler has not returned, and this node refuses that input while it runs",
		"service", service, "input_bytes", len(input))
	return nil, refuseQuery(service, "has not returned for this input")
}

// awaitQuery reports whether a run ends in time. reads returns how many it has made since it was last asked.
//
// On a starved machine each read waits for two processes to get a core, which is no fault of the handler's. So while
// the caller waits, a look that finds only a few counts for only a part.
func awaitQuery(ctx context.Context, ended <-chan struct{}, looks <-chan time.Time, reads func() int) bool {
	for counted, silent := 0, 0; counted/readsToALook+silent < queryLooks; {
		select {
		case <-ended:
			return true
		case <-looks:
		}
		silent++
		if made := reads(); made > 0 && ctx.Err() == nil {
			counted, silent = counted+min(made, readsToALook), 0
		}
	}
	return false
}

func refuseQuery(service, why string) error {
	return connect.Errorf(connect.CodeFailedPrecondition, "the Query handler of %s %s", service, why)
}

// enter waits until a run may begin.
func (q *queries) enter(ctx context.Context, service string, id queryID, run *queryRun) error {
	for ctx.Err() == nil {
		busy, err := q.tryEnter(service, id, run)
		if busy == nil {
			return err
		}
		select {
		case <-busy:
		case <-ctx.Done():
		}
	}
	return connect.NewError(connect.CodeCanceled, "the caller has gone")
}

// tryEnter admits a run, refuses it, or returns what to wait for. One input has one run at a time, since a caller
// that asks again cannot know yet that the first will never end.
func (q *queries) tryEnter(service string, id queryID, run *queryRun) (busy <-chan struct{}, err error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	lane := q.lanes[service]
	if lane == nil {
		lane = &queryLane{runs: map[queryID]*queryRun{}, changed: make(chan struct{})}
		q.lanes[strings.Clone(service)] = lane
	}
	switch same := lane.runs[id]; {
	case same != nil && same.overdue:
		return nil, refuseQuery(service, "has not returned for this input")
	case same != nil || len(lane.runs) >= queriesAtOnce && !lane.stopOverdue():
		return lane.changed, nil
	}
	lane.runs[id] = run
	return nil, nil
}

// stopOverdue frees the place of a run that was left behind, and reports whether there was one.
func (l *queryLane) stopOverdue() bool {
	for id, run := range l.runs {
		if run.overdue {
			run.stop()
			delete(l.runs, id)
			return true
		}
	}
	return false
}

// change edits a service's runs, and wakes those that wait.
func (q *queries) change(service string, edit func(runs map[queryID]*queryRun)) {
	q.mu.Lock()
	defer q.mu.Unlock()
	lane := q.lanes[service]
	edit(lane.runs)
	close(lane.changed)
	lane.changed = make(chan struct{})
}

// lentState is a state that can be taken back from a run, whose next read then ends it.
type lentState struct {
	mu     sync.Mutex
	reader kv.Reader
	reads  atomic.Int64
}

func (s *lentState) takeCount() int { return int(s.reads.Swap(0)) }

func (s *lentState) Get(key []byte) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.reader == nil {
		panic(kv.Failure{Err: errors.New("the query is overdue")})
	}
	s.reads.Add(1)
	return s.reader.Get(key)
}

func (s *lentState) recall() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reader = nil
}
