package comet

import (
	"context"
	"errors"
	"time"

	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/route"
)

// An empty node copies a state only on the word of over a third of the validators. If a quorum of them is empty, no
// such word will come, but the archive has it: so many have signed its checkpoint. A node that fills its disk from
// there is like one that was put back from a backup, and the ledger goes on in its generation. That takes one node with
// the last block's precommits. See journal/bugs/three-lost-disks-halt-beside-a-whole-copy.md.

// ErrRefilled ends the run of an empty node for which Config.Refill has made data. It is to be started on that.
var ErrRefilled = errors.New("it has read its data from the archive")

// refillAfter leaves a lone node's log the time to serve, which needs no archive.
const refillAfter = 3 * time.Second

// Refill is what an empty node knows when it turns to the archive.
type Refill struct {
	// InOffice are the validators, and the only ones whose checkpoint counts.
	InOffice route.TrustRoot
	// Reaches has the last block that another node claims, in each generation.
	Reaches map[generation.Generation]uint64
}

// beginRefill does nothing unless the node is empty, and has off-site blocks.
func (n *node) beginRefill() {
	if n.cfg.Refill == nil || !n.cfg.History.OffSite || n.cfg.generation.Rehearsal || n.disk.store.Height() > 0 {
		return
	}
	ctx, cancel := context.WithCancel(n.ctx)
	n.stopRefill = cancel
	n.workers.Go(func() {
		defer cancel()
		retry := wake.Backoff{First: refillAfter, Most: 5 * time.Minute}
		for wake.Sleep(ctx, refillAfter) {
			known, isDue := n.refillIsDue(ctx)
			if !isDue {
				continue
			}
			n.cfg.Logger.Info("too few nodes have data to vouch for it, so reading the archive")
			err := n.cfg.Refill(ctx, known)
			if err == nil {
				n.post(ctx, func() error {
					if n.disk.store.Height() > 0 {
						return nil
					}
					return ErrRefilled
				})
				<-ctx.Done()
			} else if ctx.Err() == nil {
				n.cfg.Logger.Warn("cannot go on from the archive", "reason", err)
				retry.Wait(ctx)
			}
		}
	})
}

// endRefill follows each of the driver's events.
func (n *node) endRefill() {
	if n.stopRefill != nil && n.disk.store.Height() > 0 {
		n.stopRefill()
		n.stopRefill = nil
	}
}

// refillIsDue reports whether some node claims blocks, and a quorum of the validators is here and empty. Their keys
// also show that they are in office, since retired ones are deleted.
func (n *node) refillIsDue(ctx context.Context) (known Refill, isDue bool) {
	empty, heard := map[light.Node][][]byte{}, make(chan struct{})
	known.Reaches = map[generation.Generation]uint64{}
	n.post(ctx, func() error {
		defer close(heard)
		own := n.cfg.generation
		empty[light.Node{Name: light.Self, Key: n.cfg.self().Key}] = n.proofs()
		for place, other := range n.peers {
			if report, connected := n.core.Heard(place); connected && report.Height == 0 {
				empty[light.Node{Name: other.name, Key: other.key}] = report.Proofs
			} else if connected {
				known.Reaches[own] = max(known.Reaches[own], uint64(max(report.Decided, 0)))
			}
		}
		for _, s := range n.greetings.strangers {
			if generation.Compare(s.Generation, own) > 0 && !s.Generation.Rehearsal {
				known.Reaches[s.Generation] = max(known.Reaches[s.Generation], s.Reach)
			}
		}
		return nil
	})
	select {
	case <-heard:
	case <-ctx.Done():
		return Refill{}, false
	}
	if len(known.Reaches) == 0 || len(empty) == 1 {
		return known, false
	}
	seats, names := n.catchup.LatestSet(ctx), []string(nil)
	for holder, proofs := range empty {
		seats, names = seats.With(holder, proofs), append(names, holder.Name)
	}
	known.InOffice = seats.Root
	return known, seats.Count(names...) >= seats.Quorum()
}
