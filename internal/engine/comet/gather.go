package comet

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater.example/ferry/internal/wire/txn"
)

// quiet is how long the links must carry nothing before a missing transaction is taken not to be on its way.
const quiet = 20 * time.Millisecond

// slowestFetch is the bytes a second that a peer must keep up, or the next is asked too.
const slowestFetch = 256 << 10

// gather returns a manifest's content once that is all here, and on its way to the disk. The first call starts to
// collect it, first of all from one peer. The height's first content is executed at once, while it is synced.
func (b *ballot) gather(m *manifest, source int, bodies [][]byte) *content {
	if c, begun := b.gathered[m.id]; begun {
		return c
	}
	b.gathered[m.id] = nil
	if b.opened {
		b.disk.beginFlush() // This block cannot be signed until the last is stored.
	}
	patience, maxBytes := b.chain.pacer.Patience(), b.chain.pace.BlockBytes
	wait := patience / 2
	if b.decision != nil {
		wait = 0
	}
	b.jobs.Go(func() {
		c := b.disk.recent.content(m.height, m.id)
		kept := c != nil
		if !kept && len(bodies) == len(m.txs) {
			c = &content{m, bodies}
		} else if !kept {
			if c = b.collect(b.ctx, m, source, maxBytes, wait, patience); c == nil {
				return
			}
		}
		b.try(c)
		if !kept && b.disk.recent.list(c) {
			b.jobs.Go(func() {
				if err := b.disk.recent.syncEarly(); err != nil {
					b.post(b.ctx, func() error { return err })
				}
			})
		}
		if c.partial {
			return
		}
		batches := b.batchesOf(c)
		b.post(b.ctx, func() error {
			b.gathered[m.id] = c
			b.core.Gathered(m.id, b.objection(c, batches))
			return nil
		})
	})
	return nil
}

// collect waits for a manifest's transactions. Those that do not come by themselves within the wait, or sooner
// if the links fall quiet, it fetches. It returns nil if they are too large, or the context ends.
func (s *shared) collect(
	ctx context.Context, m *manifest, source, maxBytes int, wait, patience time.Duration,
) *content {
	w := s.forwarder.bodies.want(m)
	defer s.forwarder.bodies.forget(w)
	fetchAt, poll := time.Now().Add(wait), time.NewTicker(quiet)
	defer poll.Stop()
	// The last request went out at askedAt, when askedSize bytes were here.
	askedAt, askedSize := fetchAt, 0
	for polled, tries := false, 0; ; {
		places, size := s.forwarder.bodies.progress(w)
		if size > maxBytes && m.height > 1 {
			return nil
		} else if len(places) == 0 {
			return w.content
		}
		feeds := s.forwarder.connected()
		idle := !slices.ContainsFunc(feeds, func(f *feed) bool { return time.Since(f.Heard()) < quiet })
		if len(feeds) > 0 && (!time.Now().Before(fetchAt) || polled && idle && tries == 0) {
			slices.SortFunc(feeds, func(a, b *feed) int { return a.Peer - b.Peer })
			first := max(0, slices.IndexFunc(feeds, func(f *feed) bool { return f.Peer == source }))
			feeds[(first+tries)%len(feeds)].fetch(m, places)
			tries, askedAt, askedSize = tries+1, time.Now(), size
			fetchAt = time.Now().Add(patience / 4 * time.Duration(min(tries, 16)))
		}
		select {
		case <-w.arrived:
			if tries > 0 {
				_, size := s.forwarder.bodies.progress(w)
				earned := time.Duration(size-askedSize) * time.Second / slowestFetch
				// the answer is coming
				fetchAt = time.Now().Add(patience - max(0, time.Since(askedAt)-earned))
			}
		case <-poll.C:
			polled = true
		case <-ctx.Done():
			return nil
		}
	}
}

// objection says why this node must not vote for a content. Anything else is safe to decide, because a
// transaction that does not apply changes nothing.
func (b *ballot) objection(c *content, batches []*txn.Tx) error {
	if c.riders.fielded && b.chain.rules < fieldRules {
		return fmt.Errorf("its manifest needs rules %d", fieldRules)
	}
	if c.height == 1 {
		if !slices.Equal(c.txs, []hash{sha256.Sum256(b.cfg.wholeGenesis().Encode())}) {
			return errors.New("its proposer has another genesis: give every node the same network file")
		}
		return nil
	}
	return b.refusal(batches)
}

// batchesOf returns a content's valid batches that have an admin's change. Any goroutine may call it.
func (b *ballot) batchesOf(c *content) (batches []*txn.Tx) {
	for _, raw := range c.bodies {
		if len(raw) == 0 || raw[0] != txn.BatchTag {
			continue
		}
		if tx, invalid := b.chain.executor.parse(raw); invalid == nil && len(tx.AdminChanges()) > 0 {
			batches = append(batches, tx)
		}
	}
	return batches
}
