package postgres

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/connect"
)

const (
	pageRows = 1024
	// maxPages bounds what a pair has in flight, beside the client's own bound in bytes.
	maxPages = 256
	// nothing is the lowest unread ordinal of a pair that has no unread row.
	nothing = math.MaxInt64
	// A chain's first pages grow by the first factor after a failure, and by the second after an interruption.
	slowGrowth, quickGrowth = 2, 32
)

// errRefused ends a chain of calls. The ledger refuses all that were sent behind a call that is not saved.
var errRefused = errors.New("a call was not saved")

// errOutdated ends a chain whose rows must be read again.
var errOutdated = errors.New("a row has been cancelled, is no longer in doubt, or has met a closed fence")

// A line sends one pair's rows in the order of their ordinals. All that it does may be done twice, or by two copies at
// once: a row's key makes one call, and each call is saved only after the one before it.
type line struct {
	*outbox
	name  string
	pair  *ferryv1.Pair
	woken chan struct{}
	// requests has a value for each withdrawal, cancel, completion or look-up that is in flight for the pair's peer.
	requests chan struct{}
	// unsent has the rows that are cleared to leave, and unless the key of their fence. They belong to next.
	unsent []row
	unless string
	// doubted is the key of a row that is kept back, and doubt its problem. They belong to next too.
	doubted string
	doubt   *connect.Setback
	reviews *time.Ticker
	// kept has the keys of that row and of those behind it.
	kept map[string]bool
	// doubtedAfter is how many looks the survey had finished when that row was found to have no call.
	doubtedAfter uint64
	// held says that some of them have not been looked up, since the whole database was held.
	held bool
	// recalls are those of the present chain.
	recalls atomic.Pointer[recalls]
	// sending belongs to run, and to land while a chain lasts.
	sending *connect.Setback

	mu sync.Mutex
	// The rows that are visible in the snapshot seen have all been read, up to the ordinal unread.
	unread int64
	seen   string
	// flying has the ordinals that are read and not yet answered. A late commit makes the line read them again.
	flying map[int64]bool
}

// row is a result of ferry.read.
type row struct {
	Ordinal   int64
	Verb, Key string
	Index     uint64
	Body      []byte
	TimeoutMS int64
	Long      bool
	Horizon   uint64
	// Total is the size of the page so far.
	Total           int
	LegDestinations []string
	LegLanes        []int
	LegBodies       [][]byte
	// InDoubt says that it may make no new call, and ByHand that its key looks drawn though no code drew it.
	InDoubt, ByHand bool
	// Attachments has documents' IDs: one list, or one for each leg.
	Attachments [][]string
	// found is set if a look-up has shown the row's call, which then need not be sent.
	found *client.Saved
}

// mayCall reports whether the row may be sent as a call. One that is cancelled is, if its key has been used.
func (r *row) mayCall() bool { return r.Verb == "withdraw" || r.Verb == "call" && r.found == nil }

func (r *row) destinations(pair *ferryv1.Pair) []string {
	if r.LegDestinations != nil {
		return r.LegDestinations
	}
	return []string{pair.To}
}

func (r *row) attachments(list int) []*client.Attachment {
	if list >= len(r.Attachments) {
		return nil
	}
	return connect.Attach(r.Attachments[list])
}

func (r *row) call(pair *ferryv1.Pair, fence string) client.Call {
	timeout := time.Duration(r.TimeoutMS) * time.Millisecond
	call := client.Call{From: pair.From, Key: r.Key, Timeout: timeout, Unless: fence}
	for i, to := range r.LegDestinations {
		call.Legs = append(call.Legs, client.Leg{To: to, Lane: uint8(r.LegLanes[i]), Payload: r.LegBodies[i]})
		call.Legs[i].Attachments = r.attachments(i)
	}
	if call.Legs == nil {
		call.To, call.Lane, call.Payload, call.Long = pair.To, uint8(pair.Lane), r.Body, r.Long
		call.Attachments = r.attachments(0)
	} else {
		call.Terms = r.Body
	}
	return call
}

// flight is a row on its way. A call has what Send returned.
type flight struct {
	row
	// fence is the key that was picked for the row.
	fence   string
	pending *client.Pending
	err     error
}

func (o *outbox) startLine(ctx context.Context, name string) (*line, error) {
	pair, incoming, err := connect.ParsePair(name)
	if err != nil {
		return nil, err
	}
	peer := path.Dir(pair.To)
	if incoming {
		peer = path.Dir(pair.From)
	}
	if o.peers[peer] == nil {
		o.peers[peer] = make(chan struct{}, maxRequests)
	}
	l := &line{
		outbox: o, name: name, pair: pair, woken: make(chan struct{}, 1), requests: o.peers[peer], unread: nothing,
	}
	l.recalls.Store(newRecalls())
	o.lines.Go(func() { l.run(ctx) })
	return l, nil
}

// tell says that a snapshot has unread rows from an ordinal on. An empty one means the last.
func (l *line) tell(first int64, snapshot string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.unread = min(l.unread, first); snapshot != "" {
		l.seen = snapshot
	}
	raise(l.woken)
}

// raise leaves a value in a channel that has room for one.
func raise(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func (l *line) run(ctx context.Context) {
	l.sending, l.doubt = l.setback(l.name, "sending"), l.setback(l.name, "doubt")
	l.reviews = time.NewTicker(reviewEvery)
	defer l.reviews.Stop()
	for growth := 0; ctx.Err() == nil; l.tell(0, "") {
		chained, interrupt := context.WithCancelCause(ctx)
		recalls := newRecalls()
		l.recalls.Store(recalls)
		l.flying, l.unsent, l.doubted, l.kept, l.held = map[int64]bool{}, nil, "", map[string]bool{}, false
		var recalling sync.WaitGroup
		recalling.Go(func() { interrupt(l.followRecalls(chained, recalls)) })
		fence := l.fence.Load()
		interrupt(l.chain(chained, growth))
		recalling.Wait() // It records answers, which must not count for the next chain.
		switch err := l.passFence(ctx, fence, context.Cause(chained)); {
		case errors.Is(err, errRecalled):
			growth = 0 // An earlier attempt at any row may still wait at a gateway, so all are followed again.
		case errors.Is(err, errOutdated):
			growth = quickGrowth
		case errors.Is(err, errRefused):
			growth = slowGrowth
		default:
			growth = slowGrowth
			l.fail(ctx, l.sending, err)
		}
		if recalls.cutShort.Load() {
			growth = 0 // A key may be withdrawn, and its outcome must not wait for the rows before it.
		}
		if isIncoming(l.name) || strings.HasSuffix(l.name, " cancels") {
			growth = 0 // Completions and cancels have no order, so none waits for one that fails.
		}
	}
}

// chain sends rows until one fails. With a growth it begins with a single row, since the next may well end it too. It
// reads on once that is stuck, since a later row may be cancelled.
func (l *line) chain(ctx context.Context, growth int) error {
	sender := l.ledger.NewSender()
	defer sender.Stop()
	defer context.AfterFunc(ctx, sender.Stop)()
	pages, landed := make(chan []flight, maxPages), make(chan struct{}, 1)
	group, sending := errgroup.WithContext(ctx)
	group.Go(func() error {
		most := pageRows
		if growth > 0 {
			most = 1
		}
		for {
			page, err := l.next(sending, sender, most)
			if err != nil {
				return err
			}
			select {
			case pages <- page:
			case <-sending.Done():
				return nil
			}
			if most == pageRows || len(l.unsent) > 0 {
				continue
			}
			select {
			case <-landed:
				most = min(most*growth, pageRows)
			case <-time.After(reportAfter):
				most = pageRows
			case <-sending.Done():
				return nil
			}
		}
	})
	group.Go(func() error {
		for {
			select {
			case page := <-pages:
				for range len(pages) {
					if len(page) >= pageRows {
						break
					}
					page = append(page, <-pages...)
				}
				if err := l.land(sending, page); err != nil {
					return err
				}
				raise(landed)
			case <-sending.Done():
				return sending.Err()
			}
		}
	})
	return group.Wait()
}

// next waits for rows, and sends the calls among them. A page ends at a call for which the client has no room yet, so
// that the answers to those before it are recorded.
func (l *line) next(ctx context.Context, sender *client.Sender, most int) (page []flight, err error) {
	for len(l.unsent) == 0 {
		if l.unsent, err = l.await(ctx, most); err == nil && len(l.unsent) > 0 {
			stop := l.reportDelay(ctx)
			if l.unsent, err = l.sift(ctx, l.unsent); err == nil {
				err = l.clear(ctx, l.unsent)
			}
			stop()
		}
		if err != nil {
			return nil, err
		}
	}
	brief, cancel := context.WithTimeout(ctx, recordAfter)
	defer cancel()
	for patience := ctx; len(l.unsent) > 0; patience = brief {
		f := flight{row: l.unsent[0], fence: l.unless}
		if f.Verb == "call" && f.found == nil {
			f.pending, f.err = sender.Send(patience, f.call(l.pair, l.unless))
			if f.err != nil && patience.Err() != nil {
				if ctx.Err() != nil && f.Attachments != nil { // The client may have been withdrawing its key.
					l.recalls.Load().cutShort.Store(true)
				}
				return page, ctx.Err()
			}
			f.Body, f.LegBodies = nil, nil
			l.recalls.Load().sent(f.row)
			if err := l.recordRejection(ctx, f); err != nil {
				return nil, err
			}
		}
		page, l.unsent = append(page, f), l.unsent[1:]
	}
	l.unsent = nil
	return page, ctx.Err()
}

// await reads rows once there may be some. Meanwhile it reviews any doubt.
func (l *line) await(ctx context.Context, most int) ([]row, error) {
	var due <-chan time.Time
	if l.doubted != "" {
		due, most = l.reviews.C, pageRows
	}
	select {
	case <-l.woken:
		return l.read(ctx, most)
	case <-due:
		if err := l.review(ctx); err != nil || l.doubted != "" && l.recalls.Load().longestWait() == 0 {
			return nil, err
		}
		return nil, errOutdated
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// clear readies rows to leave. It makes them durable, and withdraws the keys of those that are cancelled. Their
// followers wait for that, since an earlier attempt may yet save such a call.
func (l *line) clear(ctx context.Context, rows []row) error {
	for _, r := range rows {
		if r.Verb == "missing" {
			return fmt.Errorf("call %s is in ferry.outbox, but the connector sees no such row in ferry.calls", r.Key)
		}
	}
	readying, ready := errgroup.WithContext(ctx)
	namesFence := isIncoming(l.name) || slices.ContainsFunc(rows, func(r row) bool { return r.mayCall() })
	if latest := l.fence.Load(); namesFence {
		readying.Go(func() (err error) {
			l.unless, err = l.pickFence(ready, latest)
			return err
		})
	}
	readying.Go(func() error { return l.flush(ready) })
	if err := readying.Wait(); err != nil {
		return err
	}
	return l.withdraw(ctx, rows)
}

// read takes no row that is newer than the last news. Such a row might follow one whose ordinal is below unread.
func (l *line) read(ctx context.Context, most int) (fresh []row, _ error) {
	l.mu.Lock()
	first, seen := l.unread, l.seen
	l.unread = nothing
	l.mu.Unlock()
	if first == nothing {
		return nil, nil
	}
	recalls := l.recalls.Load()
	recalls.beginRead()
	result, _ := l.work.Query(ctx, "SELECT * FROM ferry.read($1, $2, $3, $4::text::pg_snapshot, $5)",
		l.id, l.name, first, seen, most)
	rows, err := pgx.CollectRows(result, pgx.RowToStructByPos[row])
	l.mu.Lock()
	for _, r := range rows {
		if l.flying[r.Ordinal] {
			continue
		}
		if l.flying[r.Ordinal], fresh = true, append(fresh, r); r.Verb == "call" {
			recalls.read(r.Key)
		}
	}
	l.mu.Unlock()
	// A page that was cut at 4 MiB is within one row of that.
	if n := len(rows); n == most || n > 0 && rows[n-1].Total > 3<<20 {
		l.tell(rows[n-1].Ordinal+1, "")
	}
	return fresh, err
}
