package offsite

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/event"
)

const (
	// FenceRules are the first under which a ledger with off-site blocks is fenced.
	FenceRules = 7
	// watchEvery is how soon an idle node learns that it has been stopped. No signature rests on it.
	watchEvery = 3 * time.Second
)

var (
	errNoGate = errors.New("the archive has lost this validator's gate: mount it again, or put back what was deleted " +
		"there; if that is lost for good, move the archive to a new place")
	errOvertaken = errors.New("the archive shows that the ledger has gone on without this node")
)

// fence is what a Keeper knows of its gates.
type fence struct {
	// seat is nil until the ledger is fenced, and has no key on a spare.
	seat    atomic.Pointer[Seat]
	changed wake.Signal
	// begun is the last block that this process has begun to copy.
	begun atomic.Uint64
	// entering guards entered, which has the tags of the validators whose gates every later stop will reach.
	entering *semaphore.Weighted
	entered  []string
}

// Fence says that the ledger is fenced, and in which seat the node is now. A spare's has no key.
func (k *Keeper) Fence(seat Seat) {
	if before := k.fence.seat.Swap(&seat); before == nil || !before.Key.Equal(seat.Key) {
		wake.Raise(k.fence.changed)
	}
}

// putFenced returns nil if the validator may sign the block. The gate is read only once the copy has landed, so a stop
// that it lacks was written after that copy, and whoever wrote it will read the block.
func (k *Keeper) putFenced(ctx context.Context, key ed25519.PrivateKey, b Block) error {
	height := b.Record.GetHeight()
	for last := k.fence.begun.Load(); last < height; last = k.fence.begun.Load() {
		k.fence.begun.CompareAndSwap(last, height)
	}
	if err := k.enter(ctx, key); err != nil {
		return err
	}
	unwritten := k.createBlock(ctx, key, b)
	if unwritten != nil && !errors.Is(unwritten, archive.ErrTaken) {
		return unwritten
	}
	return errors.Join(unwritten, k.checkGate(ctx, key, height))
}

// createBlock writes over nothing but a copy of the same block, whose note may lack the attestation of the one before.
func (f folder) createBlock(ctx context.Context, key ed25519.PrivateKey, b Block) error {
	name, content, err := f.encodeBlock(key, b)
	if err != nil {
		return err
	}
	taken := f.Create(ctx, name, content)
	if !errors.Is(taken, archive.ErrTaken) {
		return taken
	}
	there, err := f.getBlock(ctx, archive.Object{Name: name}, b.Record.GetHeight())
	if isSilence(err) {
		return err
	} else if err != nil || there.commitment != event.CommitmentOf(b.Record) {
		return taken
	}
	return f.Put(ctx, name, content)
}

func (k *Keeper) checkGate(ctx context.Context, key ed25519.PrivateKey, height uint64) error {
	g, _, err := k.getGate(ctx, k.gatesPrefix()+tagOf(key))
	switch {
	case archive.IsLoss(err):
		return fmt.Errorf("%w (%w)", errNoGate, err)
	case g.Stop != nil:
		return g.Stop
	case g.Floor > height:
		return errOvertaken
	}
	return err
}

// enter opens a validator's gate if the node has never done so in this archive and generation. It then looks for a stop
// of the whole generation, which may have been written before there was that gate.
func (k *Keeper) enter(ctx context.Context, key ed25519.PrivateKey) error {
	if err := k.fence.entering.Acquire(ctx, 1); err != nil {
		return err
	}
	defer k.fence.entering.Release(1)
	tag := tagOf(key)
	if slices.Contains(k.fence.entered, tag) {
		return nil
	}
	name := k.gatesPrefix() + tag
	if err := k.config.Openings.once(k.location(), name, func() error {
		return k.changeGate(ctx, name, func(g *gate, lost error) error {
			if errors.Is(lost, archive.ErrDamaged) {
				return fmt.Errorf("%w (%w)", errNoGate, lost)
			}
			g.Location = k.location()
			return nil
		})
	}); err != nil {
		return err
	}
	if err := k.checkUnstopped(ctx); err != nil {
		return err
	}
	k.fence.entered = append(k.fence.entered, tag)
	return nil
}

func (k *Keeper) checkUnstopped(ctx context.Context) error {
	stop, err := k.StopOf(ctx, k.generation)
	if stop != nil {
		return stop
	}
	return err
}

// CheckCurrent fails unless the archive shows that nobody has taken the node's place: neither a recovery, nor another
// process with its key. It does nothing unless the ledger is fenced.
func (k *Keeper) CheckCurrent(ctx context.Context) error {
	seat := k.fence.seat.Load()
	if seat == nil {
		return nil
	}
	if seat.Key != nil {
		if err := k.checkNoTwin(ctx, seat.Key); err != nil {
			return err
		}
	}
	return k.checkSeat(ctx, *seat)
}

func (k *Keeper) nextHeight() uint64 { return max(k.fence.begun.Load(), k.config.Store.Height()) + 1 }

// checkNoTwin comes before a look at the gate, whose floor stands in for a copy that has been deleted.
func (k *Keeper) checkNoTwin(ctx context.Context, key ed25519.PrivateKey) error {
	next := k.nextHeight()
	_, err := k.getBlock(ctx, archive.Object{Name: k.blockName(key, next)}, next)
	if isSilence(err) {
		return err
	} else if err == nil && next == k.nextHeight() {
		return errOvertaken
	}
	return nil
}

func (k *Keeper) checkSeat(ctx context.Context, seat Seat) (err error) {
	if seat.Key == nil {
		err = k.checkUnstopped(ctx)
	} else if err = k.enter(ctx, seat.Key); err == nil {
		err = k.checkGate(ctx, seat.Key, k.nextHeight())
	}
	k.heedStop(err)
	return err
}

func (k *Keeper) heedStop(err error) {
	if stop := (*Stop)(nil); errors.As(err, &stop) {
		k.config.Stopped(stop)
	}
}

// watchGate opens the gate of each seat that the node takes, and looks at it while there are no blocks.
func (k *Keeper) watchGate(ctx context.Context) {
	var again <-chan time.Time
	for told := ""; ; again = time.After(watchEvery) {
		select {
		case <-k.fence.changed:
		case <-again:
		case <-ctx.Done():
			return
		}
		reason := ""
		if err := k.checkSeat(ctx, *k.fence.seat.Load()); errors.Is(err, errNoGate) {
			reason = err.Error()
		}
		if reason != told {
			told = reason
			k.tell(&k.gateless, reason)
		}
	}
}
