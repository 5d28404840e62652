package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/transport/pace"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/txn"
)

const (
	// maxRequestBytes is where a request is cut, well inside what a gateway reads.
	maxRequestBytes   = 1 << 20
	callOverheadBytes = 256
	// turnPause spaces the attempts at a call that was refused for good before its turn.
	turnPause = 100 * time.Millisecond
)

// pipeline holds a client's unanswered calls, and keeps one stream to a gateway busy with them.
type pipeline struct {
	client *Client
	room   *room
	// wake is signalled when a call is ready, and full when a whole request is.
	wake, full chan struct{}

	mu     sync.Mutex
	chains map[*chain]struct{}
	ready  []*chain
	// addedCalls and addedBytes count what was added since the last request.
	addedCalls, addedBytes int
	closed                 bool
	// trouble is why calls are waiting, to explain one that is given up.
	trouble error
}

func newPipeline(c *Client) *pipeline {
	return &pipeline{
		client: c, room: newRoom(), wake: make(chan struct{}, 1), full: make(chan struct{}, 1),
		chains: map[*chain]struct{}{},
	}
}

func (l *pipeline) add(
	ctx context.Context, call Call, sender *Sender, settled chan<- *ferryv1.CallStatus,
) (*Pending, error) {
	own := call.Key != ""
	var err error
	if !own {
		call.Key, err = l.client.NewKey(ctx)
		if err != nil && ctx.Err() != nil {
			return nil, &CallError{Err: err}
		}
	}
	p, invalid := newPending(call, own)
	if p.settled = settled; err != nil {
		invalid = &CallError{Err: err}
	}
	if invalid == nil {
		if err := l.client.checkAttaching(ctx, call.From, attachmentsOf(p.call)...); errors.As(err, new(*Refusal)) {
			invalid = &CallError{Key: p.Key(), Err: err, unknown: p.open > 0}
		} else if err != nil {
			return nil, &CallError{Key: p.Key(), Err: err, unknown: p.open > 0}
		}
	}
	if invalid != nil {
		return l.reject(ctx, p, sender, invalid)
	}
	if sender != nil && len(call.Key) > txn.StrictKeyBytes || call.Unless != "" {
		p.service = l.client.serviceOf(ctx, call.From)
	}
	if sender != nil {
		err = l.awaitHandovers(ctx, p, sender)
	}
	if err == nil {
		p.share, err = l.room.take(ctx, p.lodging(), p.size())
	}
	if err != nil {
		return nil, &CallError{Key: p.Key(), Err: err, unknown: p.open > 0}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.join(p, sender)
	if l.closed {
		l.giveUp(p, ErrClosed)
	}
	l.enqueue(p.chain)
	l.addedCalls, l.addedBytes = l.addedCalls+1, l.addedBytes+p.size()
	if l.addedCalls >= pace.FullCalls || l.addedBytes >= pace.FullBytes {
		wake.Raise(l.full)
	}
	return p, nil
}

// join puts the call at the end of its chain, and a Sender's deal at that of each leg's. The caller holds the mutex.
func (l *pipeline) join(p *Pending, sender *Sender) {
	if sender != nil {
		p.chain = sender.chains[p.pair()]
	}
	if p.chain == nil {
		p.chain = &chain{sender: sender, pair: p.pair()}
		if sender != nil {
			sender.chains[p.pair()] = p.chain
		}
	} else {
		p.follows = true
	}
	p.place = p.chain.gone + len(p.chain.calls)
	p.chain.calls = append(p.chain.calls, p)
	p.guarded = p.call.After != "" && (p.before() == nil || p.before().Key() != p.call.After)
	l.chains[p.chain] = struct{}{}
	if sender != nil {
		l.markLegs(p, sender)
	}
}

// reject answers a call that cannot be sent. Left unknown, it would be sent again for ever. It takes
// its place in its chain all the same, so that a sender's later calls do not pass it.
func (l *pipeline) reject(ctx context.Context, p *Pending, sender *Sender, invalid *CallError) (*Pending, error) {
	l.mu.Lock()
	p.withdrawing = true
	if !invalid.unknown {
		// No call has this key, which may not even be fit to send. None has a random one either.
		p.name = rand.Text()
	}
	l.join(p, sender)
	l.mu.Unlock()
	var saved Saved
	if invalid.unknown {
		saved, invalid = l.client.settle(ctx, p.call, invalid.Err)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if invalid != nil {
		l.finish(p, Saved{}, invalid)
		return nil, invalid
	}
	l.finish(p, saved, nil)
	return p, nil
}

func (l *pipeline) enqueue(c *chain) {
	if c.queued || !c.hasSendable() {
		return
	}
	c.queued = true
	l.ready = append(l.ready, c)
	wake.Raise(l.wake)
}

func unsignal(c chan struct{}) {
	select {
	case <-c:
	default:
	}
}

// take returns the calls for the next request, and counts an attempt for each. more says that others are ready.
func (l *pipeline) take() (flights []flight, more bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	size := 0
	for len(l.ready) > 0 && size < maxRequestBytes {
		c := l.ready[0]
		l.ready, c.queued = l.ready[1:], false
		for ; c.hasSendable() && size < maxRequestBytes; c.next++ {
			p := c.calls[c.next]
			p.after = c.after(c.next)
			if !p.finished && !p.withdrawing {
				p.attempts++
				p.open++
				f := flight{call: p, attempt: p.attempts, after: p.after}
				flights, size = append(flights, f), size+p.size()+len(f.after)
			}
		}
		l.enqueue(c)
	}
	if len(l.ready) == 0 {
		l.addedCalls, l.addedBytes = 0, 0
		unsignal(l.wake)
		unsignal(l.full)
	}
	return flights, len(l.ready) > 0
}

// answer acts on the answer to one attempt. The caller holds the mutex.
func (l *pipeline) answer(f flight, a *ferryv1.Answer) {
	p := f.call
	switch {
	case p.finished:
		return
	case a.Fate == ferryv1.Fate_FATE_SAVED:
		l.finish(p, Saved{Key: p.Key(), Index: a.Index, Height: a.Height, Duplicate: a.Duplicate}, nil)
		return
	case a.Fate == ferryv1.Fate_FATE_REFUSED, a.Failure.GetCause() == ferryv1.Cause_CAUSE_FORGOTTEN:
		// This attempt is over, though under a forgotten key the ledger cannot speak for any other.
		p.open--
	}
	if f.attempt != p.attempts || p.withdrawing {
		return
	}
	cause := a.Failure.GetCause()
	again := a.Failure.GetRetry() == ferryv1.Retry_RETRY_SAME_KEY
	if cause == ferryv1.Cause_CAUSE_OUT_OF_ORDER {
		again = p.chain.mayYetFollow(p)
	}
	switch {
	case again:
		l.trouble = errors.New(a.Failure.GetMessage())
		p.chain.goBack(p, cause == ferryv1.Cause_CAUSE_BACKPRESSURE || cause == ferryv1.Cause_CAUSE_GATEWAY_FULL ||
			cause == ferryv1.Cause_CAUSE_OUT_OF_ORDER)
		l.pause(p.chain, max(retryAfter(a.Failure), minPause))
	case cause == ferryv1.Cause_CAUSE_FORGOTTEN && p.open == 0:
		// The client made the key, and has heard every attempt under it fail.
		l.finish(p, Saved{}, &CallError{
			Key: p.Key(), Err: &Refusal{
				Cause: ferryv1.Cause_CAUSE_INVALID, Message: "it waited for longer than the ledger's key window",
			},
		})
	case cause == ferryv1.Cause_CAUSE_CONFLICT || cause == ferryv1.Cause_CAUSE_WITHDRAWN || p.open == 0:
		// A used or barred key refuses every other attempt as well.
		l.finish(p, Saved{}, &CallError{Key: p.Key(), Err: refusal(a.Failure)})
	case cause == ferryv1.Cause_CAUSE_OUT_OF_ORDER:
		// The app may yet put the call in order, so its key is not barred.
		l.giveUp(p, refusal(a.Failure))
	case p.before() != nil:
		// A ledger may refuse a call without looking at its after. Only the call whose turn it is has its key barred.
		p.chain.goBack(p, true)
		l.pause(p.chain, turnPause)
	case p.chain.lost || p.followsALoss():
		l.giveUp(p, &Refusal{
			Cause:   ferryv1.Cause_CAUSE_OUT_OF_ORDER,
			Message: "an earlier call is not saved, and " + a.Failure.GetMessage(),
		})
	default:
		p.withdrawing = true
		l.client.tasks.Go(func() { l.withdraw(p, refusal(a.Failure)) })
	}
}

// pause holds the chain back for the given time, and up to a quarter more. Calls that were refused together would
// otherwise come back to one block each time, and leave the blocks between unused.
func (l *pipeline) pause(c *chain, wait time.Duration) {
	if c.paused {
		return
	}
	c.paused = true
	time.AfterFunc(wait+mathrand.N(1+wait/4), func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		c.paused = false
		l.enqueue(c)
	})
}

// withdraw finishes a refused call that an earlier attempt may have saved.
func (l *pipeline) withdraw(p *Pending, refused error) {
	saved, failed := l.client.settle(l.client.ctx, p.call, refused)
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case failed == nil:
		l.finish(p, saved, nil)
	case failed.unknown:
		l.giveUp(p, failed.Err)
	default:
		l.finish(p, Saved{}, failed)
	}
}

// settle withdraws a refused call's key, to learn whether an earlier attempt saved it (R7).
func (c *Client) settle(ctx context.Context, call *ferryv1.Call, refused error) (Saved, *CallError) {
	var to []string
	for _, leg := range call.Legs {
		to = append(to, leg.To)
	}
	if to == nil {
		to = []string{call.To}
	}
	status, err := c.WithdrawTo(ctx, call.From, call.Key, to...)
	switch {
	case err != nil:
		return Saved{},
			&CallError{Key: call.Key, Err: fmt.Errorf("%w; withdrawing the key: %w", refused, err), unknown: true}
	case status.GetStage() == ferryv1.Stage_STAGE_WITHDRAWN:
		return Saved{}, &CallError{Key: call.Key, Err: refused}
	case !sameContent(call, status):
		const why = "the key belongs to a call with other content"
		return Saved{}, &CallError{Key: call.Key, Err: &Refusal{Cause: ferryv1.Cause_CAUSE_CONFLICT, Message: why}}
	}
	return Saved{Key: call.Key, Index: status.GetIndex(), Height: status.GetSavedHeight(), Duplicate: true}, nil
}

func (l *pipeline) abandon(p *Pending, cause error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.trouble != nil {
		cause = fmt.Errorf("%w; last trouble: %s", cause, l.trouble.Error())
	}
	l.giveUp(p, cause)
}

func (l *pipeline) giveUp(p *Pending, cause error) {
	l.finish(p, Saved{}, &CallError{Key: p.Key(), Err: cause, unknown: p.open > 0})
}

// finish hands the call its answer, unless it has one. The caller holds the mutex.
func (l *pipeline) finish(p *Pending, saved Saved, err error) {
	if p.finished {
		return
	}
	p.finished, p.saved, p.err = true, saved, err
	l.client.hear(saved.Height)
	close(p.done)
	if p.settled != nil && !p.promised {
		p.settled <- nil
	}
	if p.share != nil {
		l.room.giveBack(p.share, p.size())
	}
	c := p.chain
	c.dropFinished()
	l.finishMarkers(p)
	l.enqueue(c)
	if len(c.calls) > 0 && c.calls[0].deal != nil {
		l.enqueue(c.calls[0].deal.chain)
	}
	if len(c.calls) == 0 {
		delete(l.chains, c)
		if c.sender != nil && !c.broken() {
			delete(c.sender.chains, c.pair)
		}
	}
}

// run keeps a stream open, from the first call on, until the client closes.
func (l *pipeline) run() {
	ctx := l.client.ctx
	for ctx.Err() == nil {
		err := ErrClosed
		select {
		case <-l.wake:
			err = l.client.retry(ctx, l.stream)
		case <-ctx.Done():
		}
		l.failAll(err, false)
	}
	l.failAll(ErrClosed, true)
}

func (l *pipeline) failAll(cause error, closed bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closed = closed
	for c := range l.chains {
		for _, p := range slices.Clone(c.calls) {
			l.giveUp(p, cause)
		}
	}
	// A chain left marked as queued would not wake the pipeline for its next call.
	for _, c := range l.ready {
		c.queued = false
	}
	l.ready = nil
}

// rewind readies every unanswered call for the next stream.
func (l *pipeline) rewind(trouble error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.trouble = trouble
	for c := range l.chains {
		c.next = 0
		l.enqueue(c)
	}
}

func sameContent(call *ferryv1.Call, saved *ferryv1.CallStatus) bool {
	op := txn.Op{Peer: txn.AddressOf(call.To), Lane: uint8(call.Lane), Body: call.Payload}
	var legs []contract.Leg
	for _, leg := range call.Legs {
		legs = append(legs, contract.Leg{To: txn.AddressOf(leg.To), Lane: uint8(leg.Lane), Payload: leg.Payload})
	}
	if legs != nil {
		op.SetLegs(legs)
		op.Terms = call.Payload
	}
	setAttachments(&op, call)
	digest := op.ContentDigest()
	return bytes.Equal(digest[:], saved.GetContentDigest())
}
