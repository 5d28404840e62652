package adapter

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/internal/host"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/route"
)

// An adapter that is behind by both of these stops answering, and starts again from the newest block.
// Either alone is ordinary: a quick chain makes many blocks in a short stall, and an idle one makes none.
const (
	maxLagBlocks = 16
	maxLag       = 10 * time.Second
)

// A follower moves the host along with the chain, from one load until the first failure.
type follower struct {
	*adapter
	// ctx ends with the first failure, which is its cause. Any goroutine that reads a state may report one.
	ctx  context.Context
	fail context.CancelCauseFunc
	// at is what the node last reported, and heard is when.
	at    chain.Progress
	heard time.Time
	// states are those that the host may be given again, by height.
	states map[uint64]*state
}

// follow returns the failure that ended it.
func (a *adapter) follow(ctx context.Context) error {
	ctx, fail := context.WithCancelCause(ctx)
	f := &follower{adapter: a, ctx: ctx, fail: fail, states: map[uint64]*state{}}
	if err := f.load(); err != nil {
		fail(err)
		return context.Cause(ctx)
	}
	a.host.SetServing(true)
	a.Answering(true)
	a.Logger.Info("following the chain", "height", f.at.Final)
	a.warned = time.Time{}

	var sending sync.WaitGroup
	defer sending.Wait()
	sending.Go(func() { a.sender.run(ctx) })
	for ctx.Err() == nil {
		if err := f.advance(); err != nil {
			fail(err)
		}
	}
	return context.Cause(ctx)
}

// load starts the host at the node's newest final block.
func (f *follower) load() (err error) {
	defer kv.Catch(&err)
	for f.at.Final < max(f.shown.GetHeight(), 1) {
		if f.at, err = f.await(); err != nil {
			return err
		}
		if err := f.checkShown(); err != nil {
			return err
		}
	}
	if f.shown == nil {
		if err := f.host.CheckIndex(f.at.Final); err != nil {
			return err
		}
	}
	f.heard = time.Now()
	final, err := f.final(f.at.Final)
	if err != nil {
		return err
	}
	tip, err := f.state(f.at.Executed)
	if err != nil {
		return err
	}
	f.shown = final.Block
	f.host.Start(final, tip)
	f.sender.executed(f.at.Executed, f.broker.View(tip).OwnKey())
	return nil
}

// advance waits for progress, and reports it to the host.
func (f *follower) advance() (err error) {
	defer kv.Catch(&err)
	now, err := f.await()
	heard := time.Now()
	switch {
	case err != nil:
		return err
	case now.Executed < f.at.Executed || now.Final < f.at.Final:
		return fmt.Errorf("the node went back from block %d to block %d", f.at.Executed, now.Executed)
	case now.Final > f.at.Final+maxLagBlocks && time.Since(f.heard) > maxLag:
		return fmt.Errorf("the adapter fell %d blocks behind the node", now.Final-f.at.Final)
	}
	if now.Executed > f.at.Executed {
		tip, err := f.state(now.Executed)
		if err != nil {
			return err
		}
		f.host.Executed(tip)
		f.sender.executed(now.Executed, f.broker.View(tip).OwnKey())
	}
	for height := f.at.Final + 1; height <= now.Final; height++ {
		if err := f.publish(height); err != nil {
			return err
		}
	}
	f.at, f.heard = now, heard
	maps.DeleteFunc(f.states, func(height uint64, _ *state) bool { return height <= now.Final })
	return nil
}

func (f *follower) await() (chain.Progress, error) {
	now, err := f.Chain.Await(f.ctx, f.at)
	if err == nil && now.Final > now.Executed {
		err = fmt.Errorf("the chain calls block %d final, and has executed only %d", now.Final, now.Executed)
	}
	return now, err
}

func (f *follower) publish(height uint64) error {
	final, err := f.final(height)
	if err != nil {
		return err
	}
	if final.Segments, err = segmentsOf(final.Block, f.broker.View(final.State)); err != nil {
		return err
	}
	prepared, err := f.host.Prepare(final)
	if err != nil {
		return err
	}
	f.shown = final.Block
	f.host.Publish(prepared)
	return nil
}

func (f *follower) final(height uint64) (host.Final, error) {
	block, err := blocks{f.ctx, f.Chain}.Block(height)
	if err != nil {
		return host.Final{}, err
	}
	state, err := f.state(height)
	return host.Final{Block: block, State: state}, err
}

func (f *follower) state(height uint64) (*state, error) {
	if f.states[height] == nil {
		ctx, cancel := context.WithTimeout(f.ctx, requestLimit)
		defer cancel()
		remote, err := f.Chain.State(ctx, height)
		if err != nil {
			return nil, fmt.Errorf("the state after block %d: %w", height, err)
		}
		f.states[height] = &state{ctx: f.ctx, fail: f.fail, remote: remote}
	}
	return f.states[height], nil
}

// segmentsOf finds the segments that a block cut. Their seals are its first statements, and their
// bodies are in the state after it, since no peer can have acked them yet.
func segmentsOf(block *chain.Block, after *broker.View) (segments []broker.Sealed, err error) {
	for _, statement := range block.GetStatements() {
		seal, cutNow := newSeal(statement)
		if !cutNow {
			break
		}
		segment, kept := after.Segment(seal.Destination, seal.Head.Segment)
		if !kept || segment.Head != seal.Head {
			return nil, fmt.Errorf("the state after block %d lacks the segment that it cut for %s", block.GetHeight(),
				seal.Destination)
		}
		segments = append(segments, broker.Sealed{Seal: seal, Previous: segment.Previous, Body: segment.Body})
	}
	return segments, nil
}

// newSeal returns false for a claim, and for an older segment's seal that was made again.
func newSeal(statement []byte) (route.Seal, bool) {
	seal, err := route.DecodeSeal(statement)
	return seal, err == nil && !seal.Resealed
}
