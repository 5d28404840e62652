package comet

import (
	"errors"
	"fmt"
	"slices"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/engine/catchup"
	"tidewater.example/ferry/internal/engine/comet/bft"
	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/engine/offsite"
	"tidewater.example/ferry/internal/engine/watermark"
	"tidewater.example/ferry/internal/host"
	attest "tidewater.example/ferry/internal/wire/attest/comet"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// chain is the decided blocks. It publishes each once it is attested.
type chain struct {
	cfg      *Config
	disk     *disk
	host     *host.Host
	executor executor
	metrics  *metrics
	// rootAt returns the root that attests a stored block.
	rootAt func(height uint64) (route.TrustRoot, error)

	// last is the last decided block, or nil. epoch decides the next.
	last  *ledgerv1.Block
	epoch *bft.Epoch
	// unattested is the last block or none, unless a crash has lost the attestations of more.
	unattested []*unattested
	// backlog is the queued work that the last block left. chore and polls are as in package decide.
	backlog      uint64
	chore, polls bool
	// pace and pacer are those of the next block, and repace is told of each pacer.
	pace   registry.Pace
	pacer  decide.Pacer
	repace func(decide.Pacer)
	// rules are those of the next block, and services counts those that it begins with.
	rules    uint32
	services int
	// lifted is the block that the node has agreed to lift, or zero.
	lifted int64
	// fence is that of the last block or the next.
	fence offsite.Grade
	// started says that the host has a state.
	started bool
	effects recentEffects
}

func (c *chain) height() int64   { return int64(c.last.GetHeight()) }
func (c *chain) attested() int64 { return c.height() - int64(len(c.unattested)) }

// firstFormat reports whether the last block was made under rules version 1.
func (c *chain) firstFormat() bool { return isFirstFormat(c.last) }

func isFirstFormat(block *ledgerv1.Block) bool {
	return block != nil && attest.IsHeader(block.GetAttestation()) && !catchup.IsNote(block.GetAttestation())
}

// beginsEpoch reports whether the next block is the first of a CometBFT chain.
func (c *chain) beginsEpoch() bool {
	return c.last == nil || isFirstFormat(c.last) || rotates(c.last) || c.cfg.generation.Inherits(c.last.GetHeight())
}

func rotates(record *ledgerv1.Block) bool {
	return slices.ContainsFunc(record.GetStatements(), func(statement []byte) bool {
		_, err := route.DecodeClaim(route.RotationTopic, statement)
		return err == nil
	})
}

// load resumes from whatever the store holds.
func (c *chain) load() (err error) {
	store, root := c.disk.store, c.cfg.Genesis.Root
	for _, block := range c.unattested {
		block.leave()
	}
	c.last, c.unattested, c.backlog = nil, nil, 0
	if store.Height() == 0 {
		c.epoch = bft.NewEpoch(c.cfg.settings(), root)
		return nil
	}
	state := store.Final()
	defer state.Release()
	registered := c.executor.broker.View(state).Registry()
	// Of a state that later rules have written, this program may be able to read nothing else.
	if registered.Versions.Rules > broker.NewestRules {
		return c.executor.broker.MayRun(state, store.Height()+1)
	}
	c.epoch = bft.NewEpoch(c.cfg.settings(), registered.Root)
	c.noteFence(registered.At(store.Height()).Rules)
	if store.Attested() == store.Height() {
		if c.last, err = store.Block(store.Height()); err != nil {
			return err
		}
	}
	for height := store.Attested() + 1; height <= store.Height(); height++ {
		if c.last, err = store.Logged(height); err != nil {
			return err
		}
		if err := c.restore(c.last, height == store.Height()); err != nil {
			return fmt.Errorf("block %d: %w", height, err)
		}
	}
	if err := c.cfg.checkGeneration(c.last); err != nil {
		return err
	}
	c.followReseating()
	return c.publish()
}

// restore queues a stored block that is not in the history.
func (c *chain) restore(record *ledgerv1.Block, last bool) error {
	block := newUnattested(record, c.epoch.Root)
	if copied := len(record.GetAttestation()) == 0; copied {
		// An earlier release copied it before its attestation, with no note. Its root is unknown only while the history
		// has a gap, and the node then waits until it is far enough behind to copy again.
		if root, err := c.rootAt(record.GetHeight()); err == nil {
			block.root = root
		}
	} else if !catchup.IsNote(record.GetAttestation()) {
		block.attestation = record.GetAttestation()
	} else {
		encodedRoot, previous := catchup.SplitNote(record.GetAttestation())
		root, err := route.DecodeTrustRoot(encodedRoot)
		if err != nil {
			return err
		}
		if !last || rotates(record) {
			block.root = root
		}
		if before := c.waiting(block.height() - 1); before != nil {
			if err := before.takeAttestation(previous); err != nil {
				return err
			}
		}
	}
	c.unattested = append(c.unattested, block)
	return nil
}

// waiting returns a stored block that lacks its attestation, or nil.
func (c *chain) waiting(height int64) *unattested {
	if at := slices.IndexFunc(c.unattested, func(u *unattested) bool { return u.height() == height }); at >= 0 {
		return c.unattested[at]
	}
	return nil
}

// commit takes a block whose decision is synced, and returns once this node may sign it (R11). The caller owes
// its draft a Seal.
func (c *chain) commit(block *executed) (*unattested, error) {
	if err := errors.Join(c.disk.store.CheckPresent(), c.cfg.checkGeneration(block.record)); err != nil {
		return nil, err
	}
	c.host.Took(block.record, block.took)
	c.host.LearnOrders(block.orders, block.record.GetHeight())
	block.record.Attestation = catchup.Note(c.epoch.Root, c.last)
	c.disk.store.owe(block.record)
	c.effects.add(block.record.GetHeight(), block.effects)
	stored := newUnattested(block.record, c.epoch.Root)
	stored.segments = block.out.Segments
	c.last, c.unattested, c.backlog = block.record, append(c.unattested, stored), block.out.Stats.Backlog
	if block.out.Rotation != nil {
		c.epoch = bft.NewEpoch(c.cfg.settings(), *block.out.Rotation)
	}
	c.metrics.execute.Observe(block.took.Seconds())
	c.metrics.skipped.Add(float64(block.skipped))
	return stored, c.mark(stored)
}

// mark records a block beside the keys, before it is signed or shown. A second block at that height is barred
// from being signed, and waits for the others' attestation. That is how a node that once executed it wrongly comes
// back. With off-site blocks it waits for the node's copy, so that no watermark is ahead of the archive.
func (c *chain) mark(block *unattested) error {
	if block.withheld = c.cfg.History.OffSite && !block.secured && block.attestation == nil; block.withheld {
		return nil
	}
	last := c.disk.watermark.Mark()
	if block.header.Height == last.Height && block.header.Commitment != last.Digest && !block.barred {
		block.barred = true
		c.cfg.Logger.Warn("this node once signed another result for this block, so it leaves this one to the others",
			"height", last.Height)
	}
	if block.header.Height <= last.Height {
		return nil
	}
	mark := watermark.Mark{Height: block.header.Height, Digest: block.header.Commitment}
	// The decision stands in for the mark until both are flushed, and peers do if the data is lost meanwhile.
	if c.disk.store.owed != nil && len(c.cfg.nodes()) > 1 {
		c.disk.store.unsigned = block.attestation != nil && !block.secured
		return c.disk.watermark.Stage(mark)
	}
	return c.disk.watermark.Advance(mark)
}

// publish moves the blocks that are now attested to the history, and shows them.
func (c *chain) publish() error {
	for len(c.unattested) > 0 && c.unattested[0].attestation != nil {
		block := c.unattested[0]
		c.unattested, block.record.Attestation = c.unattested[1:], block.attestation
		block.leave()
		if err := c.mark(block); err != nil {
			return err
		}
		if err := c.disk.store.attest(block.record); err != nil {
			return err
		}
		if block.published != nil {
			block.published()
		}
		if block.then != nil {
			block.then()
		}
		if c.started {
			publication, err := c.host.Prepare(host.Final{
				Block: block.record, Segments: block.segments, State: c.disk.store.Tip(),
			})
			if err != nil {
				return err
			}
			c.host.Publish(publication)
			c.host.Turned(block.record)
			c.metrics.published.Observe(time.Since(block.since).Seconds())
		}
	}
	if len(c.unattested) > 0 {
		if err := c.unattested[0].checkDispute(); errors.Is(err, errRivalled) {
			return err
		}
		return nil
	}
	if !c.started && c.last != nil {
		c.host.Start(host.Final{Block: c.last, State: c.disk.store.Tip()}, c.disk.store.Tip())
		c.started = true
	}
	return nil
}

// next notes what the next block begins with. It fails if that needs rules or a contract that this program lacks.
func (c *chain) next() (unrunnable error) {
	ledger := c.executor.broker
	if c.last == nil {
		// A genesis that the broker refuses must not get as far as being decided.
		genesis := c.cfg.wholeGenesis()
		needed, err := genesis.InForce(), ledger.Genesis(kv.Memory{}, *genesis)
		c.rules, c.services = needed.Rules, len(genesis.Services)
		c.noteFence(c.rules)
		if err == nil && needed.Rules < broker.OldestRules {
			err = fmt.Errorf("the genesis of %s is under rules %d: %w", c.cfg.Ledger, needed.Rules, broker.ErrMustLift)
		}
		return c.unlessLifted(c.noteOutgrown(needed, err))
	}
	state := c.disk.store.Tip()
	defer state.Release()
	view := ledger.View(state)
	registered, height := view.Registry(), c.last.GetHeight()+1
	c.rules, c.services = registered.At(height).Rules, len(registered.Services)
	c.noteFence(c.rules)
	c.pace = c.cfg.paceAt(registered, height)
	c.chore, c.polls = choreAfter(view, c.last)
	c.pacer = c.cfg.pacerFor(c.pace.Interval(), c.rules, registered.Peers)
	c.repace(c.pacer)
	return c.unlessLifted(c.noteOutgrown(registered.InForce(), ledger.MayRun(state, height)))
}

// outgrown marks the error of a block that needs only what the ledger may since have left: earlier versions than this
// program has, or a contract whose place a module can take. It is errOutgrown.
type outgrown struct{ error }

var errOutgrown = errors.New("a later state may not need it")

func (o outgrown) Unwrap() []error { return []error{o.error, errOutgrown} }

func (c *chain) noteOutgrown(needed registry.Versions, unrunnable error) error {
	if unrunnable == nil {
		return nil
	}
	build := c.executor.broker.Build()
	lacking, newest := build.Lacks(needed), build.Newest()
	onlyEarlier := lacking.Rules < newest.Rules && len(lacking.Contracts) > 0
	for name, version := range lacking.Contracts {
		latest, has := newest.Contracts[name]
		onlyEarlier = onlyEarlier && (!has || version < latest)
	}
	if !onlyEarlier {
		return unrunnable
	}
	return outgrown{unrunnable}
}
