package comet

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/txn"
)

// quiet is how long the links must carry nothing before a missing transaction is taken not to be on its way.
const quiet = 20 * time.Millisecond

// slowestFetch is the bytes a second that a peer must keep up, or the next is asked too.
const slowestFetch = 256 << 10

// gathering is a manifest whose transactions are being collected and synced.
type gathering struct {
	// content is set when they are all here, and on their way to the disk. refusal is then why this node must
	// not vote for them, if so.
	content *content
	refusal error
}

// gather starts to collect a manifest's transactions, first of all from one peer, unless it has already.
// The height's first content is executed at once, while it is synced.
func (n *node) gather(m *manifest, source int, bodies [][]byte) *gathering {
	b := n.ballot
	if g := b.gatherings[m.id]; g != nil {
		return g
	}
	g, wait := new(gathering), n.pacer.patience()/2
	if b.gatherings[m.id] = g; b.decision != nil {
		wait = 0
	}
	b.jobs.Go(func() {
		c := n.disk.recent.content(m.height, m.id)
		kept := c != nil
		if !kept && len(bodies) == len(m.txs) {
			c = &content{m, bodies}
		} else if !kept {
			if c = n.collect(b.ctx, m, source, wait); c == nil {
				return
			}
		}
		n.try(b, c)
		if !kept {
			write := n.disk.recent.list(c)
			b.jobs.Go(func() {
				if err := write(); err != nil {
					n.post(b.ctx, func() error { return err })
				}
			})
		}
		if c.partial {
			return
		}
		batches := n.batchesOf(c)
		n.post(b.ctx, func() error {
			g.content, g.refusal = c, n.objection(c, batches)
			return nil
		})
	})
	return g
}

// collect waits for a manifest's transactions. Those that do not come by themselves within the wait, or sooner
// if the links fall quiet, it fetches. It returns nil if they are too large, or the context ends.
func (n *node) collect(ctx context.Context, m *manifest, source int, wait time.Duration) *content {
	w := n.forwarder.bodies.want(m)
	defer n.forwarder.bodies.forget(w)
	fetchAt, poll := time.Now().Add(wait), time.NewTicker(quiet)
	defer poll.Stop()
	// The last request went out at askedAt, when askedSize bytes were here.
	askedAt, askedSize := fetchAt, 0
	for polled, tries := false, 0; ; {
		places, size := n.forwarder.bodies.progress(w)
		if size > n.cfg.BlockBytes && m.height > 1 {
			return nil
		} else if len(places) == 0 {
			return w.content
		}
		feeds := n.forwarder.connected()
		idle := !slices.ContainsFunc(feeds, func(f *feed) bool { return time.Since(f.Heard()) < quiet })
		if len(feeds) > 0 && (!time.Now().Before(fetchAt) || polled && idle && tries == 0) {
			slices.SortFunc(feeds, func(a, b *feed) int { return a.Peer - b.Peer })
			first := max(0, slices.IndexFunc(feeds, func(f *feed) bool { return f.Peer == source }))
			head := append(codec.AppendUints([]byte{fetchMessage}, uint64(m.height)), m.id[:]...)
			feeds[(first+tries)%len(feeds)].Send(head, codec.AppendUints(nil, places...))
			tries, askedAt, askedSize = tries+1, time.Now(), size
			fetchAt = time.Now().Add(n.pacer.patience() / 4 * time.Duration(min(tries, 16)))
		}
		select {
		case <-w.arrived:
			if tries > 0 {
				_, size := n.forwarder.bodies.progress(w)
				earned := time.Duration(size-askedSize) * time.Second / slowestFetch
				// the answer is coming
				fetchAt = time.Now().Add(n.pacer.patience() - max(0, time.Since(askedAt)-earned))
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
func (n *node) objection(c *content, batches []*txn.Tx) error {
	if c.height == 1 {
		if !slices.Equal(c.txs, []hash{sha256.Sum256(n.cfg.Genesis.Encode())}) {
			return errors.New("its proposer has another genesis: give every node the same network file")
		}
		return nil
	}
	if len(c.parts) > 0 && n.ballot.rules < partsRules {
		return fmt.Errorf("it has parts, which need rules %d", partsRules)
	}
	for _, tx := range batches {
		if err := n.chain.executor.broker.MayAccept(tx); err != nil {
			return err
		}
	}
	return n.checkRotations(batches...)
}

// batchesOf returns a content's valid batches that have an admin's change. Any goroutine may call it.
func (n *node) batchesOf(c *content) (batches []*txn.Tx) {
	for _, raw := range c.bodies {
		if len(raw) == 0 || raw[0] != txn.BatchTag {
			continue
		}
		if tx, invalid := n.chain.executor.parse(raw); invalid == nil && len(tx.AdminChanges()) > 0 {
			batches = append(batches, tx)
		}
	}
	return batches
}
