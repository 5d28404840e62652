package offsite

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/route"
)

// A node that has been replaced signs nothing, but it could still answer from its old state. So it asks the archive.

const (
	// watchEvery is how soon an idle node learns that it has been stopped. No signature rests on it.
	watchEvery = 3 * time.Second
	// followWithin is how long a node has to find that a block in the archive is its own.
	followWithin, followPoll = time.Second, 10 * time.Millisecond
)

var (
	errUnfenced = errors.New("the ledger is not fenced")
	errNewPlace = errors.New("the ledger has finished no start with this archive, in this generation")
)

// CheckCurrent fails unless the archive shows that nobody has taken the node's place: neither a recovery, nor another
// process with its key. It does nothing unless the ledger is fenced.
func (k *Keeper) CheckCurrent(ctx context.Context) error {
	seat := k.fence.seat.Load()
	if seat == nil {
		return nil
	}
	twin := k.checkNoTwin(ctx, *seat)
	_, err := k.checkSeat(ctx, *seat)
	return errors.Join(twin, err)
}

// CheckStart fails unless the archive is the fence of data that ends at a height. It must have that data's last blocks,
// and an earlier start must have ended with it. A new place knows nothing of what was signed elsewhere, a replica may
// lag, and a new generation may follow a settlement.
func (k *Keeper) CheckStart(ctx context.Context, height uint64) error {
	seat := k.fence.seat.Load()
	if seat == nil || height == 0 {
		return errUnfenced
	}
	own, err := k.checkSeat(ctx, *seat)
	if err != nil {
		return err
	} else if seat.Key == nil {
		found, err := Hedged(ctx, *k.Site, func(ctx context.Context, all Site) (Stopped, error) {
			return all.Gates(ctx, k.generation)
		})
		if !areQuorum(found.started, seat.Root) {
			return errors.Join(errNewPlace, err)
		}
	} else if !own.hasStarted(k.location()) {
		return errNewPlace
	}
	first := max(height, 2) - 1
	lacking, err := k.everywhere().lacking(ctx, first, height, func(copies []archive.Object) bool {
		return slices.ContainsFunc(copies, hasWrites)
	})
	if uint64(len(lacking)) > height-first {
		return fmt.Errorf("it has no copy of block %d", first)
	}
	return err
}

func (k *Keeper) nextHeight() uint64 { return max(k.fence.begun.Load(), k.config.Store.Height()) + 1 }

// nextUnclaimed is the first block that the archive may have of another history. One that the node has merely decided
// shows nothing, since old data can decide a block whose name is taken.
func (k *Keeper) nextUnclaimed() uint64 {
	return max(k.fence.claimed.Load(), k.config.Store.Attested()) + 1
}

// checkNoTwin comes before a look at the gate, whose floor stands in for a copy that has been deleted.
func (k *Keeper) checkNoTwin(ctx context.Context, seat Seat) error {
	next := k.nextUnclaimed()
	var err error
	if seat.Key != nil {
		err = k.checkUncopied(ctx, tagOf(seat.Key), next)
	} else {
		err = k.everywhere().checkUnattested(ctx, seat.Root, next)
	}
	if !errors.Is(err, errOvertaken) {
		return err
	}
	for began := time.Now(); next == k.nextUnclaimed(); {
		if time.Since(began) >= followWithin || !wake.Sleep(ctx, followPoll) {
			return errOvertaken
		}
	}
	return nil
}

// checkUncopied fails with errOvertaken if a validator has copied a block.
func (f folder) checkUncopied(ctx context.Context, tag string, height uint64) error {
	_, err := f.getBlock(ctx, archive.Object{Name: f.blockName(tag, height)}, height)
	if err == nil {
		return errOvertaken
	} else if isSilence(err) {
		return err
	}
	return nil
}

// checkUnattested is for a spare, which has no copies of its own. It returns nil once so many seats lack a copy that
// one of them would be a sound signer of the block. A store speaks only for the nodes that write there, so a silent
// one hides no copy, and a faulty one counts against no more.
func (f folder) checkUnattested(ctx context.Context, root route.TrustRoot, height uint64) (failures error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		store int
		err   error
	}
	validators, stores := quorum.Validators(root.Data), f.stores()
	answers := make(chan answer, len(stores)*len(validators))
	for at, store := range stores {
		for _, key := range validators {
			go func() { answers <- answer{at, store.checkUncopied(ctx, publicTag(key), height)} }()
		}
	}
	// mayHave counts the names in each store that are not known to be free, and mayBeSigned the seats.
	mayHave, mayBeSigned := slices.Repeat([]int{len(validators)}, len(stores)), 0
	seatsIn := func(store int) int {
		return min(cmp.Or(stores[store].Archive().Writers(), len(validators)), len(validators))
	}
	for store := range stores {
		mayBeSigned += seatsIn(store)
	}
	for range cap(answers) {
		a := <-answers
		if a.err != nil {
			failures = errors.Join(failures, a.err)
		} else if mayHave[a.store]--; mayHave[a.store] < seatsIn(a.store) {
			mayBeSigned--
		}
		if mayBeSigned <= len(validators)-refuting(root) {
			return nil
		}
	}
	return failures
}

// checkSeat returns the node's gate, unless it is a spare.
func (k *Keeper) checkSeat(ctx context.Context, seat Seat) (own gate, err error) {
	began := time.Now()
	if seat.Key == nil {
		err = k.checkUnstopped(ctx)
	} else if err = k.enter(ctx, seat.Key); err == nil {
		own, err = k.checkGate(ctx, seat.Key, k.nextHeight)
		if err == nil && k.hasStarted() && !own.hasStarted(k.location()) {
			err = k.markStarted(ctx, seat.Key)
		}
	}
	if k.heedStop(err); err == nil {
		k.office.open.Store(&began)
	}
	return own, err
}

// watchGate opens the gate of each seat that the node takes, and looks at it while there are no blocks. Until the
// ledger is fenced, it only probes the store.
func (k *Keeper) watchGate(ctx context.Context) {
	var again <-chan time.Time
	for told := ""; ; again = time.After(watchEvery) {
		select {
		case <-k.fence.changed:
		case <-again:
		case <-ctx.Done():
			return
		}
		seat, reason := k.fence.seat.Load(), ""
		if seat == nil {
			_ = k.probe(ctx) // Obstacle has the result.
		} else if _, err := k.checkSeat(ctx, *seat); errors.Is(err, errNoGate) || errors.Is(err, errMoved) ||
			errors.Is(err, archive.ErrUnfit) {
			reason = err.Error()
		}
		if reason != told {
			told = reason
			k.tell(&k.gateless, reason)
		}
	}
}
