package adapter

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/internal/host"
	"tidewater.example/ferry/internal/transport/wake"
)

const (
	// repeatAfterBlocks is how long a submitted transaction may wait before it counts as lost.
	repeatAfterBlocks = 3
	// minRepeatAfter bounds the wait by the clock too, for a chain that makes no block while it is idle.
	minRepeatAfter = 3 * time.Second
)

// A sender gives the chain what waits in the host's mempool. It has no queue of its own, so the
// mempool's limits are the only ones.
type sender struct {
	chain  chain.Chain
	host   *host.Host
	logger *slog.Logger
	// height is the last executed block, and moved has a value after it has changed.
	height atomic.Uint64
	moved  chan struct{}
	// keyNumber is that of the encryption key after that block. It is never newer than what the host knows.
	keyNumber atomic.Uint64

	// sent has each waiting transaction that the chain was given. proposed is the last key that it was given.
	sent        map[*broker.Tx]attempt
	proposed    broker.Proposal
	proposal    attempt
	repeatAfter time.Duration
	warned      time.Time
	health      health
	spending    spending
}

// An attempt is the moment at which something was given to the chain.
type attempt struct {
	height uint64
	time   time.Time
}

func newSender(to chain.Chain, from *host.Host, interval time.Duration, logger *slog.Logger) *sender {
	return &sender{
		chain: to, host: from, logger: logger, moved: make(chan struct{}, 1),
		repeatAfter: max(minRepeatAfter, (repeatAfterBlocks+1)*interval),
	}
}

// executed follows the host's own news of a block.
func (s *sender) executed(height uint64, key broker.OwnKey) {
	s.keyNumber.Store(key.Number)
	s.height.Store(height)
	wake.Raise(s.moved)
}

func (s *sender) run(ctx context.Context) {
	for retry := firstRetry; ctx.Err() == nil; {
		pause, arrived := s.repeatAfter, s.host.Arrived()
		if err := s.send(ctx); err == nil {
			retry = firstRetry
		} else {
			s.health.refusal = err
			pause, arrived, retry = retry, nil, min(2*retry, lastRetry)
			if ctx.Err() == nil && time.Since(s.warned) >= warnEvery {
				s.warned = time.Now()
				s.logger.Warn("the chain's node does not take transactions", "reason", err)
			}
		}
		s.report(ctx)
		select {
		case <-ctx.Done():
		case <-arrived:
		case <-s.moved:
		case <-time.After(pause):
		}
	}
}

// send gives the chain a new key if it needs one, and each transaction that is new or counts as lost.
func (s *sender) send(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, requestLimit)
	defer cancel()
	now := attempt{s.height.Load(), time.Now()}
	lost := func(last attempt) bool {
		return now.height >= last.height+repeatAfterBlocks || now.time.Sub(last.time) >= s.repeatAfter
	}
	// The number is read first. If the key changes in between, the chain drops the proposal.
	replaces := s.keyNumber.Load()
	proposal := s.host.Proposal()
	if !proposal.Key.IsZero() && (proposal.Key != s.proposed.Key || lost(s.proposal)) {
		if err := s.chain.Propose(ctx, proposal, replaces); err != nil {
			return err
		}
		s.proposed, s.proposal = proposal, now
	}

	var due []*broker.Tx
	sent := make(map[*broker.Tx]attempt, len(s.sent))
	for _, tx := range s.host.Pending() {
		last, known := s.sent[tx]
		if !known || lost(last) {
			due, last = append(due, tx), now
		}
		sent[tx] = last
	}
	if len(due) > 0 {
		if err := s.chain.Submit(ctx, due); err != nil {
			return err
		}
		s.health = health{reported: s.health.reported}
	}
	s.sent = sent
	return nil
}
