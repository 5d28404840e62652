package client

import (
	"context"
	"slices"
	"sync"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/transport/wake"
)

const (
	// maxOpenWaits bounds the waits that each have a request open at a gateway. The others share a stream.
	maxOpenWaits = 1024
	// maxWatchedLookups bounds the look-ups of those others, which come all at once when a peer returns.
	maxWatchedLookups = 256
)

// waits is the calls that are being awaited.
type waits struct {
	// open and lookups have a value for each request in flight.
	open, lookups chan struct{}

	mu sync.Mutex
	// watch is nil while no wait needs one.
	watch *watch
}

// A watch is one stream of the token's outcomes, which wakes those that wait for them.
type watch struct {
	// ctx ends with the stream, and begun is closed once that has a cursor.
	ctx   context.Context
	stop  context.CancelCauseFunc
	begun chan struct{}
	// byKey is guarded by the mutex of waits.
	byKey map[string][]wake.Signal
}

// Await returns a saved call's record once it is settled. Any number of calls may be awaited at once, but to
// follow them all, Outcomes costs less.
func (c *Client) Await(ctx context.Context, from string, call Saved) (*ferryv1.CallStatus, error) {
	res, err := c.await(ctx, &ferryv1.LookupRequest{Service: from, Key: call.Key}, call.Height)
	return res.GetCall(), err
}

// await waits for a call that was saved by a block.
func (c *Client) await(
	ctx context.Context, req *ferryv1.LookupRequest, savedBy uint64,
) (res *ferryv1.LookupResponse, err error) {
	req.MinHeight = max(savedBy, c.heard.Load())
	select {
	case c.waits.open <- struct{}{}:
		defer func() { <-c.waits.open }()
	default:
		req.EarlyVerdict = false
		status, err := c.awaitWatched(ctx, req)
		return &ferryv1.LookupResponse{Call: status}, err
	}
	req.Wait = true
	err = c.retry(ctx, func(ctx context.Context, a *attempt) (err error) {
		a.answered() // The outcome may rightly take days.
		res, err = readAt(ctx, c, req.MinHeight, a, req, service.Lookup)
		return err
	})
	return res, err
}

// awaitWatched looks the call up once the watch has begun, and again at each outcome under its key.
func (c *Client) awaitWatched(ctx context.Context, req *ferryv1.LookupRequest) (*ferryv1.CallStatus, error) {
	woken := wake.NewSignal()
	w := c.joinWatch(req.Key, woken)
	defer c.leaveWatch(w, req.Key, woken)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(w.ctx, func() { cancel(context.Cause(w.ctx)) })()
	for turn := w.begun; ; turn = woken {
		select {
		case <-turn:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
		select {
		case c.waits.lookups <- struct{}{}:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
		status, err := c.lookup(ctx, req)
		<-c.waits.lookups
		if stage := status.GetStage(); stage != ferryv1.Stage_STAGE_SAVED && stage != ferryv1.Stage_STAGE_DECIDED {
			return status, err
		}
	}
}

func (c *Client) joinWatch(key string, woken wake.Signal) *watch {
	c.waits.mu.Lock()
	defer c.waits.mu.Unlock()
	w := c.waits.watch
	if w == nil || w.ctx.Err() != nil {
		w = &watch{begun: make(chan struct{}), byKey: map[string][]wake.Signal{}}
		w.ctx, w.stop = context.WithCancelCause(c.ctx)
		c.waits.watch = w
		if c.ctx.Err() == nil {
			c.tasks.Go(func() { c.runWatch(w) })
		}
	}
	w.byKey[key] = append(w.byKey[key], woken)
	return w
}

func (c *Client) leaveWatch(w *watch, key string, woken wake.Signal) {
	c.waits.mu.Lock()
	defer c.waits.mu.Unlock()
	w.byKey[key] = slices.DeleteFunc(w.byKey[key], func(other wake.Signal) bool { return other == woken })
	if len(w.byKey[key]) == 0 {
		delete(w.byKey, key)
	}
	if len(w.byKey) == 0 {
		w.stop(nil)
	}
}

func (c *Client) runWatch(w *watch) {
	begin := sync.OnceFunc(func() { close(w.begun) })
	for res, err := range c.Outcomes(w.ctx, &ferryv1.OutcomesRequest{Live: true}) {
		if err != nil {
			w.stop(err)
			return
		}
		// A look-up must see every block that the stream has passed.
		c.hear(max(res.Cursor.GetHeight(), 1) - 1)
		begin()
		c.waits.mu.Lock()
		for _, outcome := range res.Outcomes {
			for _, woken := range w.byKey[outcome.Key] {
				wake.Raise(woken)
			}
		}
		c.waits.mu.Unlock()
	}
}
