package documents

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync/atomic"
	"time"

	"tidewater.example/ferry/internal/storage/blob"
	"tidewater.example/ferry/internal/transport/wake"
)

const (
	// markLasts is how long a bucket's mark is believed. A directory's is also looked for by each request.
	markLasts = time.Second
	// firstGeneration is that of a ledger which was never recovered.
	firstGeneration = "0"
)

var (
	errAway = errors.New("it is empty, though the ledger has had documents: mount it again, or if it is lost, create " +
		"the empty file LEDGER/" + blob.MarkName + " there")
	errForeign = errors.New("it is another network's or generation's: give a rehearsal a copy, and empty the copy's " +
		"file LEDGER/" + blob.MarkName)
)

// owner is what a store's mark is compared with.
type owner interface {
	// generation is "" if the ledger's nodes name none.
	generation(context.Context) (string, error)
	// hadStore reports whether any gateway of the ledger has begun to store a document.
	hadStore(context.Context) (bool, error)
}

// owned is a store that is changed only while it has its ledger's mark, and that never passes an empty place off as
// the store. The mark is "NETWORK GENERATION". An empty one is an operator's word that any ledger may take the place.
type owned struct {
	place   blob.Place
	network string
	owner   owner
	inherit func(generation, marked string) bool
	// failing is raised by each request that the store fails, and begun when a new place is marked.
	failing, begun wake.Signal

	// looking lets one request read the mark for all.
	looking chan struct{}
	seen    atomic.Pointer[sighting]
}

// sighting is what the mark allowed a generation at some time.
type sighting struct {
	at         time.Time
	generation string
	// refusal is why the store may only be read.
	refusal error
}

// look returns nil for a place that has yet to become the store, unless it is to begin that.
func (o *owned) look(ctx context.Context, begin bool) (*sighting, error) {
	ctx, cancel := context.WithTimeout(ctx, storeWait)
	defer cancel()
	generation, err := o.owner.generation(ctx)
	if err != nil {
		return nil, err
	}
	lasts := func(s *sighting) bool { return s != nil && s.generation == generation && time.Since(s.at) < markLasts }
	if seen := o.seen.Load(); lasts(seen) {
		return seen, nil
	}
	select {
	case o.looking <- struct{}{}:
		defer func() { <-o.looking }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if seen := o.seen.Load(); lasts(seen) {
		return seen, nil
	}
	mark, err := o.place.Mark(ctx)
	if errors.Is(err, blob.ErrUnmarked) {
		var isNew bool
		if isNew, err = o.isNew(ctx); err != nil || isNew && !begin {
			return nil, err
		} else if isNew {
			mark = o.markOf(generation)
			err = o.place.SetMark(ctx, mark)
			wake.Raise(o.begun)
		} else {
			mark, err = o.place.Mark(ctx)
		}
	}
	unmarked := errors.Is(err, blob.ErrUnmarked)
	if unmarked {
		mark = o.markOf(firstGeneration) // Release 0.7.0 left none.
	} else if err != nil {
		return nil, err
	}
	network, marked, _ := strings.Cut(strings.TrimSpace(mark), " ")
	same := network == o.network && (generation == "" || generation == marked)
	var refusal error
	if !same && network != "" && (network != o.network || !o.inherit(generation, marked)) {
		refusal = errForeign
	} else if unmarked || !same {
		refusal = o.take(ctx, generation)
	}
	seen := &sighting{time.Now(), generation, refusal}
	o.seen.Store(seen)
	return seen, nil
}

func (o *owned) markOf(generation string) string {
	return o.network + " " + cmp.Or(generation, firstGeneration) + "\n"
}

// take marks a store that has documents. One that is full must still serve and erase those, so it gets an empty mark,
// or none, until it has room.
func (o *owned) take(ctx context.Context, generation string) error {
	err := o.place.SetMark(ctx, o.markOf(generation))
	if isFull(err) {
		err = o.place.SetMark(ctx, "")
	}
	if isFull(err) {
		return nil
	}
	return err
}

// isNew asks the ledger first, since a gateway marks the store before it tells the ledger.
func (o *owned) isNew(ctx context.Context) (bool, error) {
	had, err := o.owner.hadStore(ctx)
	if err != nil {
		return false, err
	}
	empty, err := o.place.IsEmpty(ctx)
	if err == nil && empty && had {
		err = errAway
	}
	return empty, err
}

// hold fails unless the ledger may change the store.
func (o *owned) hold(ctx context.Context) error {
	seen, err := o.look(ctx, true)
	if err == nil {
		err = seen.refusal
	}
	return o.note(ctx, err)
}

// note takes the end of a request.
func (o *owned) note(ctx context.Context, err error) error {
	if errors.Is(err, blob.ErrUnmarked) {
		o.seen.Store(nil)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(ctx.Err(), context.Canceled) {
		wake.Raise(o.failing)
	}
	return err
}

func (o *owned) Put(ctx context.Context, name string, content []byte) error {
	if err := o.hold(ctx); err != nil {
		return err
	}
	return o.note(ctx, o.place.Put(ctx, name, content))
}

func (o *owned) Destroy(ctx context.Context, folder string) error {
	if err := o.hold(ctx); err != nil {
		return err
	}
	return o.note(ctx, o.place.Destroy(ctx, folder))
}

func (o *owned) Get(ctx context.Context, name string, buffer []byte) ([]byte, error) {
	if seen, err := o.look(ctx, false); seen == nil {
		return nil, o.note(ctx, cmp.Or(err, fmt.Errorf("%s: %w", name, fs.ErrNotExist)))
	}
	content, err := o.place.Get(ctx, name, buffer)
	return content, o.note(ctx, err)
}

func (o *owned) List(ctx context.Context, folder string) ([]blob.Object, error) {
	if seen, err := o.look(ctx, false); seen == nil {
		return nil, o.note(ctx, err)
	}
	objects, err := o.place.List(ctx, folder)
	return objects, o.note(ctx, err)
}

// try finds out whether the store takes and destroys an object, and returns its time. It marks no new place.
func (o *owned) try(ctx context.Context) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, storeWait)
	defer cancel()
	if seen, err := o.look(ctx, false); err != nil {
		return time.Time{}, err
	} else if seen != nil && seen.refusal != nil {
		return time.Time{}, seen.refusal
	}
	return o.place.Try(ctx)
}
