package archive

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"
)

// hedgeEvery is how long a job may take before it is also run without the stores that it has waited for.
const hedgeEvery = 2 * time.Second

// Hedged runs a job that reads an archive's Everywhere. A faulty node's store can make a job fail, or as slow as it
// likes, by objects that it lists and then sends byte by byte. So a job that is late, or that a store has failed, is
// run again without the worst stores that can be spared. No limit ends the first run, since all the stores may be slow,
// and so the two may overlap. Neither outlasts the call.
func Hedged[T any](ctx context.Context, a *Archive, job func(context.Context, *Archive) (T, error)) (T, error) {
	all, is := a.Everywhere().bucket.(*spread)
	if !is || all.spare == 0 {
		return job(ctx, a.Everywhere())
	}
	type run struct {
		without []int
		cancel  context.CancelFunc
		result  T
		err     error
	}
	var running sync.WaitGroup
	defer running.Wait()
	hedging, cancel := context.WithCancel(ctx)
	defer cancel()
	meters, ended := meter(all), make(chan *run)
	begin := func(without []int) *run {
		ctx, cancel := context.WithCancel(hedging)
		r := &run{without: without, cancel: cancel}
		running.Go(func() {
			r.result, r.err = job(ctx, a.over(&spread{meters.stores, all.spare, all.failed, without}))
			select {
			case ended <- r:
			case <-ctx.Done():
			}
		})
		return r
	}
	late := time.NewTicker(hedgeEvery)
	defer late.Stop()
	for first, second := begin(nil), (*run)(nil); ; {
		var r *run
		select {
		case r = <-ended:
		case <-late.C:
		case <-ctx.Done():
			return *new(T), context.Cause(ctx)
		}
		worst, failed := meters.worst(all.spare)
		switch {
		case r == nil:
		case r != first && r != second: // It was called off.
		case r.err == nil || !slices.ContainsFunc(failed, func(at int) bool { return !slices.Contains(r.without, at) }):
			return r.result, r.err
		case r == first:
			first = nil
		default:
			second = nil
		}
		if len(failed) > all.spare {
			if first == nil && second == nil {
				return r.result, r.err
			}
		} else if second == nil || !slices.Equal(second.without, worst) {
			if second != nil {
				second.cancel()
			}
			second = begin(worst)
		}
	}
}

// meters has a spread's stores, each with what it has cost one job.
type meters struct {
	stores []*Archive
	costs  []*metered
}

func meter(all *spread) (m meters) {
	for _, store := range all.stores {
		copied, cost := *store, &metered{bucket: store.bucket}
		copied.bucket = cost
		m.stores, m.costs = append(m.stores, &copied), append(m.costs, cost)
	}
	return m
}

// worst returns the places of so many stores, in order, and of all that have failed. Those are worse than any slow one.
func (m meters) worst(count int) (places, failed []int) {
	var sound []int
	waited := make([]time.Duration, len(m.costs))
	for at, cost := range m.costs {
		var hasFailed bool
		if waited[at], hasFailed = cost.total(); hasFailed {
			failed = append(failed, at)
		} else {
			sound = append(sound, at)
		}
	}
	slices.SortFunc(sound, func(a, b int) int { return cmp.Compare(waited[b], waited[a]) })
	places = slices.Concat(failed, sound)[:count]
	slices.Sort(places)
	return places, failed
}

// metered notes for how long any read of a store was open, and whether one has failed.
type metered struct {
	bucket

	mu      sync.Mutex
	reading int
	since   time.Time
	waited  time.Duration
	failed  bool
}

func (m *metered) total() (waited time.Duration, failed bool) {
	m.change(0)
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.waited, m.failed
}

func (m *metered) change(reads int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	if m.reading > 0 {
		m.waited += now.Sub(m.since)
	}
	m.reading, m.since = m.reading+reads, now
}

func (m *metered) note(ctx context.Context, err error) error {
	if err != nil && !errors.Is(err, io.EOF) && !IsLoss(err) && !hasLostInterest(ctx) {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.failed = true
	}
	return err
}

func (m *metered) read(ctx context.Context, name string) ([]byte, Version, error) {
	m.change(1)
	defer m.change(-1)
	content, version, err := m.bucket.read(ctx, name)
	return content, version, m.note(ctx, err)
}

func (m *metered) list(ctx context.Context, prefix string, versions bool, each func(object) error) error {
	m.change(1)
	defer m.change(-1)
	return m.note(ctx, m.bucket.list(ctx, prefix, versions, each))
}

func (m *metered) open(ctx context.Context, o object) (io.ReadCloser, int64, error) {
	m.change(1)
	content, size, err := m.bucket.open(ctx, o)
	if err != nil {
		m.change(-1)
		return nil, 0, m.note(ctx, err)
	}
	return meteredObject{content, ctx, m}, size, nil
}

type meteredObject struct {
	io.ReadCloser
	ctx   context.Context
	store *metered
}

func (o meteredObject) Read(buffer []byte) (int, error) {
	n, err := o.ReadCloser.Read(buffer)
	return n, o.store.note(o.ctx, err)
}

func (o meteredObject) Close() error {
	o.store.change(-1)
	return o.ReadCloser.Close()
}
