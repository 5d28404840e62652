package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/internal/transport/pace"
)

// flight is one attempt at a call.
type flight struct {
	call    *Pending
	attempt int
	after   string
	sent    time.Time
}

func (f flight) message() *ferryv1.Call {
	c := f.call.call
	if f.after == c.After {
		return c
	}
	return &ferryv1.Call{
		From: c.From, To: c.To, Lane: c.Lane, Key: c.Key, After: f.after, TimeoutMs: c.TimeoutMs, Payload: c.Payload,
		Long: c.Long, Legs: c.Legs, Attachments: c.Attachments,
	}
}

// callStream is one stream's share of the pipeline's work.
type callStream struct {
	*pipeline
	wire ferryv1connect.GatewayServiceCallStreamClientStream
	pace pace.Stream

	// The rest is guarded by the pipeline's mutex.
	attempt *attempt
	// flights holds the unanswered attempts by their position in the stream.
	flights map[uint64]flight
	sent    uint64
	// waits has, likewise, the saved calls whose records the gateway is to send.
	waits map[uint64]chan<- *ferryv1.CallStatus
	// height is that of the latest answer.
	height uint64
	// silence fires when attempts are out and the ledger has answered none for too long.
	silence *time.Timer
}

// stream sends the pipeline's calls to one gateway until that fails.
func (l *pipeline) stream(ctx context.Context, a *attempt) (err error) {
	defer func() { l.rewind(err) }()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stream, err := a.CallStream(ctx)
	if err != nil {
		return err
	}
	defer stream.Close()
	// No call goes out before the gateway accepts the stream, so a refusal of it leaves none in doubt.
	if _, err := stream.Receive(); err != nil {
		return err
	}
	a.answered()

	c := &callStream{pipeline: l, wire: stream, attempt: a, flights: map[uint64]flight{}}
	c.waits = map[uint64]chan<- *ferryv1.CallStatus{}
	defer c.giveUpWaits()
	c.silence = time.AfterFunc(a.patience, func() { cancel(errSilent) })
	c.silence.Stop()
	defer c.silence.Stop()
	sending := make(chan struct{})
	go func() {
		defer close(sending)
		c.send(ctx)
	}()
	err = c.receive(ctx)
	if errors.Is(context.Cause(ctx), errSilent) {
		err = errSilent
	}
	cancel(nil)
	<-sending
	return err
}

func (c *callStream) send(ctx context.Context) {
	// What an earlier stream left unanswered goes at once.
	for more := true; ctx.Err() == nil; {
		if !more {
			select {
			case <-c.wake:
			case <-ctx.Done():
				return
			}
			c.hold(ctx)
			if ctx.Err() != nil {
				return
			}
		}
		var flights []flight
		flights, more = c.take()
		if len(flights) == 0 {
			continue
		}
		now := time.Now()
		req := &ferryv1.CallStreamRequest{Calls: make([]*ferryv1.Call, len(flights)), WantPlan: c.pace.Ask(now)}
		c.mu.Lock()
		if len(c.flights) == 0 {
			c.silence.Reset(c.attempt.patience)
		}
		for i, f := range flights {
			req.Calls[i], f.sent = f.message(), now
			if f.call.settled != nil {
				req.WaitFor = append(req.WaitFor, uint32(i))
			}
			c.flights[c.sent] = f
			c.sent++
		}
		c.mu.Unlock()
		c.attempt.Busy()
		if c.wire.Send(req) != nil {
			return // Receive reports why.
		}
	}
}

// hold waits for more calls to share a request, while that costs none of them its block.
func (c *callStream) hold(ctx context.Context) {
	if hold, _ := c.pace.Hold(time.Now()); hold > 0 {
		select {
		case <-time.After(hold):
		case <-c.full:
		case <-ctx.Done():
		}
	}
}

func (c *callStream) receive(ctx context.Context) error {
	for {
		res, err := c.wire.Receive()
		if err != nil {
			return err
		}
		c.pace.Learn(time.Now(), res.Plan)
		if slices.ContainsFunc(res.Answers, badToken) && c.client.renew(ctx, c.attempt) {
			return errRenewed
		}
		if err := c.settle(res.Answers); err != nil {
			return err
		}
		c.endWaits(res.Settled)
	}
}

func (c *callStream) endWaits(ends []*ferryv1.Settled) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, end := range ends {
		if settled := c.waits[end.Position]; settled != nil {
			c.attempt.Busy()
			c.client.hear(end.Call.GetSettledHeight())
			settled <- end.Call
			delete(c.waits, end.Position)
		}
	}
}

func (c *callStream) giveUpWaits() {
	for _, settled := range c.waits {
		settled <- nil
	}
}

// settle returns an error if the answers show that another gateway would do better.
func (c *callStream) settle(answers []*ferryv1.Answer) (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.trouble = nil
	progress, now := false, time.Now()
	for _, a := range answers {
		f, ok := c.flights[a.Position]
		if !ok {
			return fmt.Errorf("the gateway answered position %d, which is not in flight", a.Position)
		}
		delete(c.flights, a.Position)
		if p := f.call; a.Waits && p.settled != nil && !p.finished {
			c.waits[a.Position], p.promised = p.settled, true
		}
		c.answer(f, a)
		if a.Height > 0 {
			progress = true
			c.timeAnswer(a.Height, now.Sub(f.sent))
		}
		cause := a.Failure.GetCause()
		c.client.gateways.NoteRefusal(cause)
		lostTrack := a.Fate == ferryv1.Fate_FATE_UNKNOWN && cause != ferryv1.Cause_CAUSE_FORGOTTEN
		if lostTrack || cause == ferryv1.Cause_CAUSE_UNAVAILABLE {
			err = errors.New(a.Failure.GetMessage())
		}
	}
	if len(c.flights) == 0 {
		c.silence.Stop()
	} else if progress {
		c.silence.Reset(c.attempt.patience)
	}
	return err
}

// timeAnswer takes only each block's first answer, which has waited longest. A call that just made its block says
// nothing of the wait for the next. Nor do calls that were resent together, part of the way to a stream's first block.
func (c *callStream) timeAnswer(height uint64, wait time.Duration) {
	if height > c.height && (c.height > 0 || c.sent == 1) {
		c.attempt.took(wait)
	}
	c.height = max(c.height, height)
}
