package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"tidewater.example/ferry/internal/wire/attest/quorum"
)

const (
	// stragglerWithin is how long a listing that enough stores have answered waits for the rest.
	stragglerWithin = 500 * time.Millisecond
	// restFor is how long a store that has failed is not asked, while the others are enough.
	restFor = 10 * time.Second
)

var errSpread = errors.New("a write goes to one store, and not to all of a ledger's")

// spread reads the stores of a ledger's nodes as one. An object that several have is listed once for each, as its
// versions would be.
type spread struct {
	stores []*Archive
	// spare is how many of them may be silent.
	spare int
	// failed has the Unix time in nanoseconds of each one's last failure.
	failed []atomic.Int64
	// without has the places of those that are never asked. They count as silent.
	without []int
}

// spreadOver gives an archive the other nodes' stores.
func (a *Archive) spreadOver(locations []string) error {
	stores := []*Archive{a}
	for _, location := range locations {
		if slices.ContainsFunc(stores, func(known *Archive) bool { return known.Location == location }) {
			continue
		}
		other, err := a.At(location)
		if err != nil {
			return err
		}
		stores = append(stores, other)
	}
	for _, store := range stores {
		isAnother := func(location string) bool { return location != store.Location }
		store.writers = len(slices.DeleteFunc(slices.Clone(locations), isAnother))
	}
	if len(stores) > 1 {
		a.everywhere = a.over(newSpread(stores, quorum.Faulty(len(stores))))
	}
	return nil
}

func newSpread(stores []*Archive, spare int) *spread {
	return &spread{stores: stores, spare: spare, failed: make([]atomic.Int64, len(stores))}
}

func (a *Archive) over(all *spread) *Archive {
	return &Archive{bucket: all, ledger: a.ledger, Location: a.Location, rehearsal: a.rehearsal, keys: a.keys}
}

// Everywhere reads all the ledger's stores as one, and does without any that are silent, if those are under a third.
// It writes nothing, unless the ledger has one store.
func (a *Archive) Everywhere() *Archive { return cmp.Or(a.everywhere, a) }

// Whole is Everywhere for a recovery, which must read every store that it has stopped. It fails if any is silent.
func (a *Archive) Whole() *Archive {
	if !a.IsSpread() {
		return a
	}
	return a.over(newSpread(a.Everywhere().Stores(), 0))
}

// IsWhole is false of an archive that does without some of its stores if they are silent.
func (a *Archive) IsWhole() bool {
	all, is := a.bucket.(*spread)
	return !is || all.spare == 0
}

// IsSpread reports whether the ledger has several stores.
func (a *Archive) IsSpread() bool { return len(a.Everywhere().Stores()) > 1 }

// Stores lists those that the archive reads, beginning with the node's own.
func (a *Archive) Stores() []*Archive {
	if all, is := a.bucket.(*spread); is {
		return all.stores
	}
	return []*Archive{a}
}

// Writers counts the nodes whose own store this is. It is zero if the ledger names one for all.
func (a *Archive) Writers() int { return a.writers }

// Others lists the ledger's stores that the archive does not read.
func (a *Archive) Others() []*Archive { return a.Everywhere().Stores()[len(a.Stores()):] }

// Includes reports whether a Location is that of one of the ledger's stores.
func (a *Archive) Includes(location string) bool {
	return slices.ContainsFunc(a.Everywhere().Stores(), func(store *Archive) bool { return store.Location == location })
}

// asked leaves out the stores that have just failed, unless they are too many to spare.
func (s *spread) asked() (places []int) {
	var all []int
	for at := range s.stores {
		if slices.Contains(s.without, at) {
			continue
		}
		if all = append(all, at); time.Since(time.Unix(0, s.failed[at].Load())) > restFor {
			places = append(places, at)
		}
	}
	if len(places) < s.needed() {
		return all
	}
	return places
}

func (s *spread) needed() int { return len(s.stores) - s.spare }

// fail notes a store's silence, unless the caller has only lost interest.
func (s *spread) fail(ctx context.Context, at int, err error) error {
	if !hasLostInterest(ctx) {
		s.failed[at].Store(time.Now().UnixNano())
	}
	return fmt.Errorf("the store at %s: %w", s.stores[at].Location, err)
}

func hasLostInterest(ctx context.Context) bool {
	return errors.Is(context.Cause(ctx), context.Canceled)
}

type answer[T any] struct {
	at    int
	value T
	err   error
}

// ask puts a question to the stores at once. It returns the answers of enough of them in the stores' order, or the
// first that settles the question.
func ask[T any](
	ctx context.Context, s *spread, question func(context.Context, *Archive) (T, error), settles func(T) bool,
) (answered []answer[T], failure error) {
	asking, cancel := context.WithCancel(ctx)
	defer cancel()
	open := s.asked()
	answers := make(chan answer[T], len(open))
	for _, at := range open {
		go func() {
			value, err := question(asking, s.stores[at])
			answers <- answer[T]{at, value, err}
		}()
	}
	for late := (<-chan time.Time)(nil); len(open) > 0; {
		select {
		case a := <-answers:
			if open = slices.DeleteFunc(open, func(at int) bool { return at == a.at }); a.err != nil {
				failure = cmp.Or(failure, s.fail(ctx, a.at, a.err))
			} else if settles(a.value) {
				return []answer[T]{a}, nil
			} else if answered = append(answered, a); len(answered) == s.needed() {
				late = time.After(stragglerWithin)
			}
		case <-late:
			for _, at := range open {
				_ = s.fail(ctx, at, errSilent)
			}
			open = nil
		}
	}
	if len(answered) < s.needed() {
		return nil, failure
	}
	slices.SortFunc(answered, func(a, b answer[T]) int { return a.at - b.at })
	return answered, nil
}

func (s *spread) list(ctx context.Context, prefix string, versions bool, each func(object) error) error {
	listings, err := ask(ctx, s, func(ctx context.Context, store *Archive) ([]object, error) {
		return store.list(ctx, prefix, versions)
	}, func([]object) bool { return false })
	for _, listed := range listings {
		for _, o := range listed.value {
			if o.store = listed.at + 1; err == nil {
				err = each(o)
			}
		}
	}
	return err
}

// open first finds a store that has the object, unless a listing has named one.
func (s *spread) open(ctx context.Context, o object) (io.ReadCloser, int64, error) {
	if wanted := o; o.store == 0 { // A slow store may still read that once another has answered.
		found, err := ask(ctx, s, func(ctx context.Context, store *Archive) (has bool, _ error) {
			content, _, err := store.bucket.open(ctx, wanted)
			if err == nil {
				return true, content.Close()
			} else if errors.Is(err, ErrMissing) {
				err = nil
			}
			return false, err
		}, func(has bool) bool { return has })
		if err != nil || !found[0].value {
			return nil, 0, cmp.Or(err, ErrMissing)
		}
		o.store = found[0].at + 1
	}
	content, size, err := s.stores[o.store-1].bucket.open(ctx, o)
	if err != nil && !IsLoss(err) {
		err = s.fail(ctx, o.store-1, err)
	}
	return content, size, err
}

func (*spread) put(context.Context, string, []byte) error             { return errSpread }
func (*spread) swap(context.Context, string, Version, []byte) error   { return errSpread }
func (*spread) read(context.Context, string) ([]byte, Version, error) { return nil, Absent, errSpread }
func (*spread) remove(context.Context, string) error                  { return errSpread }
func (*spread) probe(context.Context, string) error                   { return errSpread }
