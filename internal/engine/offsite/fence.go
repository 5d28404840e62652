package offsite

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/transport/wake"
)

// probeAgainAfter spaces the probes of a store that has shown itself unfit.
const probeAgainAfter = time.Minute

var (
	errNoGate = errors.New("the archive has lost this validator's gate: mount it again, or put back what was deleted " +
		"there; if that is lost for good, move the archive to a new place")
	errMoved     = errors.New("this validator has left the archive")
	errOvertaken = errors.New("the archive shows that the ledger has gone on without this node")
)

// fence is what a Keeper knows of its gates.
type fence struct {
	// seat is nil until the ledger is fenced, and has no key on a spare.
	seat    atomic.Pointer[Seat]
	changed wake.Signal
	// begun is the last block that this process has begun to copy.
	begun atomic.Uint64
	// claimed is the last whose name it has found to be its own.
	claimed atomic.Uint64
	// stop is nil until the node has seen one, wherever that was.
	stop atomic.Pointer[Stop]
	// probed is nil until the store has answered a probe.
	probed atomic.Pointer[verdict]
	// started is closed once the node knows of no later block than its own, and waits for no witness.
	started chan struct{}
	// departing is raised if the node signs while a gate that it has left is still open.
	departing wake.Signal
	departed  atomic.Bool
	// entering guards entered, which has the tags of the validators whose gates every later stop will reach.
	entering *semaphore.Weighted
	entered  []string
}

type verdict struct {
	unfit error
	at    time.Time
}

// Fence says that the ledger is fenced, and in which seat the node is now. A spare's has no key.
func (k *Keeper) Fence(seat Seat) {
	if before := k.fence.seat.Swap(&seat); before == nil || !identity.IsSame(before.Key, seat.Key) {
		wake.Raise(k.fence.changed)
	}
}

// Started says that the node's start is over. It is called once. Until then the node may be a copy that is only being
// tried out, so it takes over no gate and closes none.
func (k *Keeper) Started() {
	close(k.fence.started)
	wake.Raise(k.fence.changed)
}

func (k *Keeper) hasStarted() bool {
	select {
	case <-k.fence.started:
		return true
	default:
		return false
	}
}

// Prepare says that an upgrade would fence the ledger, and has the store probed in the background.
func (k *Keeper) Prepare() {
	if k.fence.probed.Load() == nil {
		wake.Raise(k.fence.changed)
	}
}

// Obstacle says why the node could not sign if the ledger were fenced now, or is "". It names no address.
func (k *Keeper) Obstacle() string {
	switch probed := k.fence.probed.Load(); {
	case k.fence.seat.Load() != nil:
		return ""
	case probed == nil:
		return "its archive has yet to answer a probe"
	case probed.unfit != nil:
		return archive.ErrUnfit.Error() + ", and the node's log says why"
	}
	return ""
}

func (k *Keeper) probe(ctx context.Context) error {
	if last := k.fence.probed.Load(); last != nil && (last.unfit == nil || time.Since(last.at) < probeAgainAfter) {
		return last.unfit
	}
	err := k.Archive().Fences(ctx)
	if err == nil || errors.Is(err, archive.ErrUnfit) {
		k.fence.probed.Store(&verdict{err, time.Now()})
	}
	if err != nil && ctx.Err() == nil {
		k.warn("the archive has not passed its probe", err)
	}
	return err
}

// putFenced returns nil if the validator may sign the block. The gate is read only once the copy has landed, so a stop
// that it lacks was written after that copy, and whoever wrote it will read the block.
func (k *Keeper) putFenced(ctx context.Context, seat Seat, b Block) error {
	key, height := seat.Key, b.Record.GetHeight()
	raise(&k.fence.begun, height)
	if err := k.enter(ctx, key); err != nil {
		return err
	}
	unwritten := k.createBlock(ctx, &k.uplink, seat, b)
	if unwritten == nil {
		raise(&k.fence.claimed, height)
	} else if !errors.Is(unwritten, archive.ErrTaken) {
		return unwritten
	}
	own, shut := k.checkGate(ctx, key, func() uint64 { return height })
	if unwritten != nil || shut != nil {
		return errors.Join(unwritten, shut)
	}
	if err := k.depart(ctx); err != nil || !own.Arriving {
		return err
	}
	return k.changeGate(ctx, k.gatesPrefix()+tagOf(key), func(g *gate, lost error) error {
		g.Arriving = false
		return lost
	})
}

func raise(mark *atomic.Uint64, height uint64) {
	for last := mark.Load(); last < height; last = mark.Load() {
		mark.CompareAndSwap(last, height)
	}
}

// depart waits for the first signature. A rehearsal's nodes may have the real ones' notes, but they sign nothing in the
// real ones' generation.
func (k *Keeper) depart(ctx context.Context) error {
	if k.fence.departed.Load() || !k.config.Departure.IsDue() {
		return nil
	}
	select {
	case <-k.fence.started:
	case <-ctx.Done():
		return ctx.Err()
	}
	// The block may be attested by others meanwhile, which ends its context.
	finished, err := k.config.Departure.Begin(context.WithoutCancel(ctx))
	if k.fence.departed.Store(err == nil); err == nil && !finished {
		wake.Raise(k.fence.departing)
	}
	return err
}

func (k *Keeper) finishDeparture(ctx context.Context) {
	select {
	case <-k.fence.departing:
		if err := k.config.Departure.Finish(ctx); err != nil {
			k.heedStop(err)
			k.fence.departed.Store(false)
		}
	case <-ctx.Done():
	}
}

// createBlock writes over nothing but a copy of the same block. Its note may lack the attestation of the one before,
// and a node that had the wrong program has left another result.
func (f folder) createBlock(ctx context.Context, link *uplink, seat Seat, b Block) error {
	own, err := seat.shardOf(b)
	if err != nil {
		return err
	}
	var pieces errgroup.Group
	if own != nil && len(own.pieces) > 1 {
		pieces.Go(func() error { return f.putPieces(ctx, link, seat, own) })
	}
	name, content, taken := f.encodeBlock(ctx, seat.Key, b, own)
	if taken == nil {
		taken = f.Create(ctx, name, content...)
	}
	if err := pieces.Wait(); err != nil {
		return err
	} else if !errors.Is(taken, archive.ErrTaken) {
		return taken
	}
	there, err := f.getBlock(ctx, archive.Object{Name: name}, b.Record.GetHeight())
	if isSilence(err) {
		return err
	} else if err != nil || !b.isCopiedIn(there) {
		return taken
	}
	return f.Put(ctx, name, content...)
}

// checkGate asks for the height once it has the gate, since the node may have gone on meanwhile.
func (k *Keeper) checkGate(ctx context.Context, key crypto.Signer, height func() uint64) (gate, error) {
	g, _, err := k.getGate(ctx, k.gatesPrefix()+tagOf(key))
	switch {
	case archive.IsLoss(err):
		err = fmt.Errorf("%w (%w)", errNoGate, err)
	case g.Stop != nil:
		err = g.Stop
	case g.isLeft(k.location()):
		err = g.left()
	case g.Floor > height():
		err = errOvertaken
	}
	return g, err
}

// enter probes the store, which may have changed since the last start. It opens a validator's gate if the node has
// never done so in this archive and generation. It then looks for a stop of the whole generation, which may have been
// written before there was that gate.
func (k *Keeper) enter(ctx context.Context, key crypto.Signer) error {
	if stop := k.fence.stop.Load(); stop != nil {
		return stop
	}
	if err := k.fence.entering.Acquire(ctx, 1); err != nil {
		return err
	}
	defer k.fence.entering.Release(1)
	tag := tagOf(key)
	if slices.Contains(k.fence.entered, tag) {
		return nil
	}
	if err := k.probe(ctx); err != nil {
		return err
	}
	own := opening{Location: k.location(), Name: k.gatesPrefix() + tag}
	if err := k.config.Departure.openings.once(own, func(hasLeft bool) error {
		return k.open(ctx, own, hasLeft)
	}); err != nil {
		return err
	}
	if err := k.checkUnstopped(ctx); err != nil {
		return err
	}
	k.fence.entered = append(k.fence.entered, tag)
	return nil
}

// open keeps any floor and stop.
func (k *Keeper) open(ctx context.Context, own opening, hasLeft bool) error {
	return k.changeGate(ctx, own.Name, func(g *gate, lost error) error {
		if errors.Is(lost, archive.ErrDamaged) {
			return fmt.Errorf("%w (%w)", errNoGate, lost)
		} else if g.isLeft(own.Location) && !hasLeft && !k.mayReturnTo(g) {
			return g.left()
		} else if g.isLeft(own.Location) {
			g.MovedTo, g.Started = "", false
		}
		if g.Location = cmp.Or(g.Location, own.Location); k.config.Departure.IsDue() {
			g.Signed, g.Arriving = max(g.Signed, k.config.Marked), true
		}
		return nil
	})
}

// mayReturnTo reports whether a node that has no note of leaving may open a gate that was closed. Either the admins
// have since moved the ledger back, or the validator went on with no gate, and only its start tells it from a copy.
func (k *Keeper) mayReturnTo(g *gate) bool {
	return k.config.Departure.openings.Edition > g.Edition || g.MovedTo == nowhere && k.hasStarted()
}

// markStarted lets a validator's later starts go by this archive alone.
func (k *Keeper) markStarted(ctx context.Context, key crypto.Signer) error {
	return k.changeGate(ctx, k.gatesPrefix()+tagOf(key), func(g *gate, lost error) error {
		g.Location, g.Started = k.location(), true
		return lost
	})
}

func (k *Keeper) checkUnstopped(ctx context.Context) error {
	stop, err := k.StopOf(ctx, k.generation)
	if stop != nil {
		return stop
	}
	return err
}

func (k *Keeper) heedStop(err error) {
	if stop, is := errors.AsType[*Stop](err); is && k.fence.stop.CompareAndSwap(nil, stop) {
		k.config.Stopped(stop)
	}
}
