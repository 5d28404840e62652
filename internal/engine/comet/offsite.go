package comet

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/catchup"
	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/engine/offsite"
	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// lateCopyWithin is how long a copy goes on once others have attested its block. To end it costs its connection.
const lateCopyWithin = time.Second

// offSite joins the driver to the archive. Its keeper is nil if the ledger has none.
type offSite struct {
	keeper *offsite.Keeper
	// ctx ends when the node gives up the blocks that it is copying.
	ctx  context.Context
	stop context.CancelFunc
	// wanted is a height that the keeper needs the ledger to reach.
	wanted int64
	// stopped says which recovery has stopped the node's generation, or is "".
	stopped string
	// started says that the node's start is over. leaving is nil unless it has no off-site blocks, and gates to close.
	started bool
	leaving *offsite.Departure
	// alone says that the ledger is fenced through a bucket.
	alone atomic.Bool
	// opened has the keeper for other goroutines.
	opened atomic.Pointer[offsite.Keeper]
	// edition is that of the archive with which the node has started.
	edition uint64
	// bound says that the node's Placement has been told so.
	bound bool
}

// holdsUp says why a block has waited long for its copy, or "".
func (o *offSite) holdsUp(block *unattested) string {
	if o.keeper == nil || !block.withheld {
		return ""
	}
	return o.keeper.Waiting()
}

// hasArrived is for the history of a node with off-site blocks, which starts before the keeper.
func (o *offSite) hasArrived() bool {
	keeper := o.opened.Load()
	return keeper != nil && keeper.HasArrived()
}

// Site is the ledger's place in its archive, which it must have.
func (c *Config) Site() offsite.Site {
	return offsite.Site{
		Recovery: c.History.Archive.Recovery(), Network: c.Network, Ledger: c.Ledger,
		GenesisMs: c.GenesisTime.UnixMilli(), Versioned: c.History.Versioned, Rerun: c.rerun,
	}
}

// openOffSite returns what must be called once the driver and the workers have ended.
func (n *node) openOffSite(departure *offsite.Departure) (closeIt func()) {
	cfg, metrics := n.cfg, offsite.NewMetrics(n.cfg.Metrics)
	if cfg.History.Archive == nil {
		return func() {}
	}
	var mu sync.Mutex
	var trouble, misuse, slow string
	tell := func(kind *string, reason string) {
		mu.Lock()
		defer mu.Unlock()
		if *kind = reason; !cfg.History.OffSite {
			trouble, slow = "", "" // Such a ledger goes on without its archive.
		}
		var report *ledgerv1.TroubleReport
		if detail := cmp.Or(trouble, misuse); detail != "" {
			report = &ledgerv1.TroubleReport{Kind: ledgerv1.Trouble_TROUBLE_FEW_COPIES, Detail: detail}
		} else if slow != "" {
			report = &ledgerv1.TroubleReport{Kind: ledgerv1.Trouble_TROUBLE_SLOW_ARCHIVE, Detail: slow}
		}
		n.host.SetTrouble(report)
	}
	keeper := offsite.NewKeeper(offsite.Config{
		Site: cfg.Site(), Generation: cfg.generation, Store: n.disk.store.Store, Verifiers: cfg.Verifiers,
		Pace:     offsite.NewPace(cfg.Interval, func(reason string) { tell(&slow, reason) }),
		Archived: n.host.History().ArchivedHeight, Logger: cfg.Logger, Metrics: metrics,
		Formers: n.host.History().Formers, Rival: n.heedRivalCopies, WantBlock: n.wantBlock,
		Recheck: n.host.History().Recheck,
		OffSite: cfg.History.OffSite, Departure: departure, Stopped: n.heedStop, Marked: uint64(n.disk.marked()),
		Trouble: func(reason string) { tell(&trouble, reason) }, Misuse: func(reason string) { tell(&misuse, reason) },
	})
	n.offSite.keeper, n.offSite.stop = keeper, func() {}
	n.offSite.opened.Store(keeper)
	n.workers.Go(func() { keeper.Run(n.ctx) })
	return keeper.Close
}

func (n *node) wantBlock() {
	n.post(n.ctx, func() error {
		n.offSite.wanted = n.chain.height() + 1
		return nil
	})
}

// heedRivalCopies ends the node. It has written over none of them, so it finds them again at each start.
func (n *node) heedRivalCopies(height uint64) {
	n.post(n.ctx, func() error {
		return fmt.Errorf("%w: the archive has copies of another block %d than this node's: restore the ledger from "+
			"there, or give up its calls with `ferry vouch`", hindsight.ErrRival, height)
	})
}

// seatOffSite reports false unless the node is to copy a block that a root attests. The archive takes no span under
// earlier rules, so no copy could ever be deleted.
func (n *node) seatOffSite(root route.TrustRoot) (offsite.Seat, bool) {
	if n.offSite.keeper != nil && (n.cfg.History.OffSite || n.chain.rules >= catalog.Rules) {
		for _, public := range quorum.Validators(root.Data) {
			if key := n.keys.find(public); key != nil {
				return offsite.Seat{Root: root, Key: key}, true
			}
		}
	}
	return offsite.Seat{}, false
}

// keepDecided follows the commit of a block that the node has run. The store ends at the one before.
func (n *node) keepDecided(before *ledgerv1.Block, block *unattested, run *executed) {
	if seat, seated := n.seatOffSite(block.root); seated {
		noted := offsite.Block{Record: n.disk.store.owed, Writes: run.draft.Writes()}
		if !block.withheld || block.attestation == nil { // Otherwise a quorum has its copies there.
			n.keepOffSite(seat, block, noted)
		}
		if before != nil && !rotates(before) {
			n.offSite.keeper.Decided(seat, before, noted)
		}
	}
}

// keepResumed is keepDecided for the blocks that the store has without their attestations.
func (n *node) keepResumed() error {
	if n.offSite.keeper == nil {
		return nil
	}
	n.offSite.stop()
	n.offSite.ctx, n.offSite.stop = context.WithCancel(n.ctx)
	if seat, seated := n.seatOffSite(n.chain.epoch.Root); seated {
		n.offSite.keeper.Seated(seat)
	}
	n.followFence()
	n.keepLastAttested()
	for i, block := range n.chain.unattested {
		seat, seated := n.seatOffSite(block.root)
		if !seated {
			continue
		}
		logged, err := n.disk.store.Changes(block.header.Height, 1, 1)
		if err != nil {
			return err
		}
		noted := offsite.Block{Record: logged[0].Record, Writes: [][]byte{logged[0].Writes}}
		keep := func() { n.keepOffSite(seat, block, n.withAttestationBefore(noted)) }
		// The generation's first block brings the attestations up to its base. And after a reseating, some nodes may
		// get the one before only once this block is attested.
		if i > 0 && block.withheld && block.header.Height > n.cfg.generation.Height {
			n.chain.unattested[i-1].then = keep
		} else {
			keep()
		}
	}
	return nil
}

// keepLastAttested is for a node that may have had off-site blocks until now. Those leave each block's attestation to
// the next one's copies, which will not have it.
func (n *node) keepLastAttested() {
	height := n.disk.store.Attested()
	if seat, seated := n.seatOffSite(n.chain.epoch.Root); seated && !n.cfg.History.OffSite &&
		height > n.cfg.generation.Height {
		if record, _ := n.disk.store.Block(height); record != nil { // A node that has copied its state may lack it.
			n.offSite.keeper.Copy(seat, offsite.Block{Record: record})
		}
	}
}

// withAttestationBefore completes the note of a block that was stored before the one before it was attested. Its copy
// may be the only place for that attestation, and may replace one that had it.
func (n *node) withAttestationBefore(noted offsite.Block) offsite.Block {
	note := noted.Record.GetAttestation()
	if before, _ := n.disk.store.Block(noted.Record.GetHeight() - 1); before != nil && catchup.IsNote(note) {
		if _, previous := catchup.SplitNote(note); len(previous) == 0 {
			noted.Record.Attestation = slices.Concat(note, before.GetAttestation())
		}
	}
	return noted
}

// keepOffSite copies a block to the archive: before the node signs it if it is withheld, and else once it is attested.
func (n *node) keepOffSite(seat offsite.Seat, block *unattested, noted offsite.Block) {
	keeper := n.offSite.keeper
	if !block.withheld {
		block.published = func() { keeper.Copy(seat, offsite.Block{Record: block.record, Writes: noted.Writes}) }
		return
	}
	noted.Decided, noted.Transactions = n.encodeDecided(block.height())
	noted.Fenced, noted.Sharded = n.chain.fence.IsFenced(), n.chain.rules >= registry.GuardedRules
	noted.IsDecided = n.isDecided(block.height())
	ctx, cancel := context.WithCancel(n.offSite.ctx)
	block.published = func() {
		time.AfterFunc(lateCopyWithin, func() {
			// The next block's copies would have this one's attestation, which a proof of its calls needs.
			if cancel(); n.disk.store.signed.Load() == block.header.Height {
				keeper.Copy(seat, offsite.Block{Record: block.record})
			}
		})
	}
	n.workers.Go(func() {
		wake.Deepen()
		if keeper.Secure(ctx, seat, noted) {
			n.post(ctx, func() error { return n.signSecured(block) })
		}
	})
}

func (n *node) signSecured(block *unattested) error {
	if n.ballot == nil || n.chain.waiting(block.height()) != block {
		return nil
	}
	block.secured = true
	if err := n.chain.mark(block); err != nil {
		return err
	}
	n.signAndSend(block)
	return nil
}
