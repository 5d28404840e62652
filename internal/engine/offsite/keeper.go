package offsite

import (
	"cmp"
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/network/signer"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/route"
)

const (
	// A block that finds so many others, or so many bytes, waiting for the archive is dropped. Its record follows,
	// with a checkpoint.
	mostQueued, mostQueuedBytes = 1024, 256 << 20
	retryAfter                  = 250 * time.Millisecond
	// overdueAfter is when a block that waits for its copy becomes a trouble.
	overdueAfter = 3 * time.Second
	warnEvery    = time.Minute
	// markAgainAfter spaces the attempts at a place that does not answer. Nothing tells when it is back.
	markAgainAfter = 10 * time.Second
)

// Seat is a validator's place in the set that attests a block.
type Seat struct {
	Root route.TrustRoot
	Key  crypto.Signer
}

func (s Seat) position() int {
	return slices.IndexFunc(quorum.Validators(s.Root.Data), func(key ed25519.PublicKey) bool {
		return key.Equal(s.Key.Public())
	})
}

// isFirst reports whether the seat is among the fewest of which one is sound.
func (s Seat) isFirst() bool {
	return s.position() <= quorum.Faulty(len(quorum.Validators(s.Root.Data)))
}

// Config describes a running node.
type Config struct {
	Site
	Generation generation.Generation
	Store      *store.Store
	Verifiers  *route.Verifiers
	// Pace, if set, is told how long each copy took.
	Pace *Pace
	// Archived is the height up to which the archive has every span.
	Archived func() uint64
	// Recheck, if set, is told of a block after which the archive may have lost spans.
	Recheck func(after uint64)
	// Formers, if set, lists the places that the archive has left.
	Formers func() []*archive.Archive
	// Trouble is told why the ledger waits for the archive, or could not be rebuilt from it, and "" once that is over.
	Trouble func(reason string)
	// Misuse, if set, is told in the same way what no node can mend: another history there, or a refusal to delete.
	Misuse func(reason string)
	// Rival, if set, is told that the archive has another block than one that the node is to sign.
	Rival func(height uint64)
	// OffSite says that the validator copies each block before it signs.
	OffSite bool
	// Departure and Stopped are needed once the ledger is fenced. A node that is stopped must give no more answers.
	Departure *Departure
	Stopped   func(*Stop)
	// Marked is the last block that the node may have signed before it started.
	Marked uint64
	// WantBlock, if set, has the ledger make a block, without which no checkpoint begins.
	WantBlock func()
	Logger    *slog.Logger
	Metrics   Metrics
}

// Keeper writes one validator's copies and checkpoints. It is safe for concurrent use.
type Keeper struct {
	config Config
	folder

	queue       chan queued
	queuedBytes atomic.Int64
	schedule    schedule
	due         chan attempt
	arrears     arrears
	seat        atomic.Pointer[Seat]
	seated      wake.Signal
	// running is the seat in which the node has run its last block.
	running atomic.Pointer[Seat]
	mending mending
	// kept is the last block up to which the node has found that the archive needs no former place.
	kept   atomic.Uint64
	fence  fence
	office office
	uplink uplink
	// lastAtStart is nil until checkUnrivalled has read the archive.
	lastAtStart atomic.Pointer[uint64]
	// owners belongs to Run, and is from the last survey.
	owners   owners
	surveyed surveyed
	// pruned belongs to Run, and is the checkpoint before which it has deleted all that it could.
	pruned uint64
	// failingSince belongs to Run. It is when attempts began to leave the archive without a whole checkpoint.
	failingSince time.Time

	mu     sync.Mutex
	warned time.Time
	// Each of the troubles may be "".
	waiting, gateless, unprotected string
	// rival and undeleted are the two misuses, or "". They belong to Run.
	rival, undeleted string
}

type queued struct {
	Seat
	Block
}

// NewKeeper does no I/O. The caller owes a Run.
func NewKeeper(config Config) *Keeper {
	config.Versioned = false // What has been deleted does not count as kept.
	if config.Formers == nil {
		config.Formers = func() []*archive.Archive { return nil }
	}
	if config.Misuse == nil {
		config.Misuse = func(string) {}
	}
	return &Keeper{
		config: config, folder: folder{&config.Site, config.Generation},
		surveyed: surveyed{known: map[archive.Object]datedManifest{}}, schedule: schedule{began: time.Now()},
		queue: make(chan queued, mostQueued), due: make(chan attempt, 1), seated: wake.NewSignal(),
		fence: fence{
			changed: wake.NewSignal(), started: make(chan struct{}), departing: wake.NewSignal(),
			entering: semaphore.NewWeighted(1),
		},
		office: office{checking: semaphore.NewWeighted(1)},
	}
}

// Secure returns true once the archive has this validator's copy of a block, and its gate is open if the block is
// fenced. It returns false if the context ends first.
func (k *Keeper) Secure(ctx context.Context, seat Seat, b Block) bool {
	return k.secure(ctx, seat, b, nil)
}

// secure gives up at an error that matches hopeless.
func (k *Keeper) secure(ctx context.Context, seat Seat, b Block, hopeless error) bool {
	began, height := time.Now(), b.Record.GetHeight()
	var failure atomic.Pointer[error]
	done := make(chan struct{})
	overdue := time.AfterFunc(overdueAfter, func() {
		defer close(done)
		reason := fmt.Sprintf("it has waited since %s to copy block %d to the archive",
			began.UTC().Format(time.TimeOnly), height)
		if err := failure.Load(); err != nil {
			reason += ": " + (*err).Error()
		}
		k.tell(&k.waiting, reason)
	})
	defer func() {
		if err := failure.Load(); err == nil || !errors.Is(*err, errUnsigned) {
			k.config.Pace.note(time.Since(began))
		}
		if !overdue.Stop() {
			<-done
			k.tell(&k.waiting, "")
		}
	}()
	for ctx.Err() == nil {
		err := k.checkUnrivalled(ctx, seat, b.Record)
		if err == nil {
			err = k.put(ctx, seat, b)
		}
		if k.heedStop(err); errors.Is(err, archive.ErrTaken) {
			k.lastAtStart.Store(nil) // The archive may prove the other block.
		}
		if err == nil {
			k.config.Metrics.copying.Observe(time.Since(began).Seconds())
			return true
		} else if errors.Is(err, hopeless) {
			return false
		} else if failure.Store(&err); ctx.Err() == nil {
			k.warn("cannot copy a block to the archive", err)
		}
		wake.Sleep(ctx, retryAfter)
	}
	return false
}

// Waiting says which copy is overdue and why, or "".
func (k *Keeper) Waiting() string {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.waiting
}

// put gives a generation's first block the attestations of those before its base. The base and the block before it may
// have been stored before there were any, so no other copy need have them.
func (k *Keeper) put(ctx context.Context, seat Seat, b Block) error {
	base := k.generation.Height
	for back := uint64(1); k.generation.BeginsAt(b.Record.GetHeight()) && back <= generation.MostUnattested; back++ {
		// A node that has copied its state lacks the block, and leaves this to those that were restored.
		record, _ := k.config.Store.Block(base - min(base, back))
		if record == nil {
			break
		}
		before := Block{Record: record}
		// No validator has signed a block that a reseating has overtaken, so none has copied its writes.
		if attests(k.config.Verifiers, generation.Nobody(), record.GetAttestation(), record) {
			if logged, _ := k.config.Store.Changes(record.GetHeight(), 1, 1); len(logged) > 0 {
				before.Writes = [][]byte{logged[0].Writes}
			}
		}
		if err := k.putBlock(ctx, seat.Key, before); err != nil {
			return err
		}
	}
	if b.Fenced {
		return k.putFenced(ctx, seat, b)
	}
	return k.putBlock(ctx, seat.Key, b)
}

// Copy has an attested block written in the background. It proves itself, so only the first validators write it.
func (k *Keeper) Copy(seat Seat, b Block) {
	if !seat.isFirst() {
		return
	}
	if k.queuedBytes.Add(int64(b.size())) <= mostQueuedBytes {
		select {
		case k.queue <- queued{seat, b}:
			return
		default:
		}
	}
	k.queuedBytes.Add(-int64(b.size()))
	k.schedule.distrustUpTo(b.Record.GetHeight())
}

// Decided takes each block that the node has run, and the one before it, which must be attested and the store's last.
// If a checkpoint of that one is due, it pins the state.
func (k *Keeper) Decided(seat Seat, stored *ledgerv1.Block, next Block) {
	if k.generation.Rehearsal {
		return // Its nodes write to no common place, so no checkpoint would get its signatures.
	}
	if k.running.Store(&seat); k.config.OffSite && !k.hasStarted() {
		return // A checkpoint would make an empty archive pass for the ledger's, and so for a witness of this start.
	}
	readers := k.Readers()
	if !k.schedule.begin(seat.Root, readers, stored, next) {
		return
	}
	state, err := k.config.Store.Export(stored.GetHeight())
	if err != nil {
		k.schedule.end(0) // The store has just begun an epoch, and the next block will do.
		return
	}
	k.Seated(seat)
	k.due <- attempt{seat, stored, state, readers}
}

// Run works in the background until the context ends. The caller then owes a Close, after its last call of Decided.
func (k *Keeper) Run(ctx context.Context) {
	var copying sync.WaitGroup
	defer copying.Wait()
	copying.Go(func() {
		// A node with no block may be a rehearsal's, which has yet to take its generation. So it writes only to sign.
		for k.config.Store.Height() == 0 && wake.Sleep(ctx, retryAfter) {
			continue
		}
		if ctx.Err() == nil {
			copying.Go(func() { k.keepMarks(ctx) })
			k.watchGate(ctx)
		}
	})
	copying.Go(func() { k.finishDeparture(ctx) })
	copying.Go(func() {
		for ctx.Err() == nil {
			select {
			case next := <-k.queue:
				// A signer destroys a key once it is retired.
				if !k.secure(ctx, next.Seat, next.Block, signer.ErrUnknown) && ctx.Err() == nil {
					k.schedule.distrustUpTo(next.Record.GetHeight())
				}
				k.queuedBytes.Add(-int64(next.size()))
			case <-ctx.Done():
			}
		}
	})
	for ctx.Err() == nil {
		select {
		case due := <-k.due:
			k.attempt(ctx, due)
		case <-time.After(mendEvery):
			k.mend(ctx)
		case <-ctx.Done():
		}
	}
}

// Close lets go of a state that was pinned and never written.
func (k *Keeper) Close() {
	if len(k.due) > 0 {
		(<-k.due).state.Release()
	}
}

func (k *Keeper) tell(trouble *string, reason string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	*trouble = reason
	k.config.Trouble(cmp.Or(k.waiting, k.gateless, k.unprotected))
}

func (k *Keeper) warn(message string, err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if time.Since(k.warned) > warnEvery {
		k.warned = time.Now()
		k.config.Logger.Warn(message, "reason", err)
	}
}
