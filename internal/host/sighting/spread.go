package sighting

import (
	"context"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	sightingv1 "tidewater.example/ferry/api/ferry/sighting/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/route"
)

// own is what a node has to leave with its keepers.
type own struct {
	untold wake.Signal

	mu sync.Mutex
	// height is that of the last block, and latest is the last that did work.
	height uint64
	latest *sightingv1.Handover
	// rotations are the heights at which the validators changed.
	rotations []uint64

	// reading is held while those blocks are read into earlier.
	reading sync.Mutex
	earlier []*sightingv1.Handover
}

// Published is told each block, and the heights at which the validators have changed. It does not wait.
func (b *Book) Published(block *ledgerv1.Block, rotations []uint64) {
	b.own.mu.Lock()
	defer b.own.mu.Unlock()
	// The first block after a start or a copy stands for those before it.
	follows := b.own.latest != nil && block.GetHeight() == b.own.height+1
	b.own.height = block.GetHeight()
	if follows && !didWork(block) && len(rotations) == len(b.own.rotations) {
		return
	}
	wake.Raise(b.published)
	wake.Raise(b.writable)
	b.own.latest, b.own.rotations = handoverOf(block), rotations
	wake.Raise(b.own.untold)
}

func didWork(block *ledgerv1.Block) bool {
	events := len(block.GetResults()) + len(block.GetOutcomes()) + len(block.GetVerdicts()) + len(block.GetLogs())
	return block.GetTransactionBytes() > 0 || block.GetSteps() > 0 || events > 0 ||
		slices.ContainsFunc(block.GetStatements(), isSeal)
}

func isSeal(statement []byte) bool {
	_, err := route.DecodeSeal(statement)
	return err == nil
}

func handoverOf(block *ledgerv1.Block) *sightingv1.Handover {
	return &sightingv1.Handover{
		Height: block.GetHeight(), TimeUnixMs: block.GetTimeUnixMs(), Attestation: block.GetAttestation(),
	}
}

// Spread leaves the ledger's handovers with its keepers after each block that does work, until ctx ends.
// Meanwhile it leaves those of other ledgers in its archive. See journal/cold-starts.md.
func (b *Book) Spread(ctx context.Context, block func(height uint64) (*ledgerv1.Block, error)) {
	if b.config.Keepers == nil {
		<-ctx.Done()
		return
	}
	if b.config.Shelf != nil {
		var shelving sync.WaitGroup
		defer shelving.Wait()
		shelving.Go(func() { b.shelve(ctx) })
	}
	t := &teller{Book: b, posts: map[ledger.Node]*post{}, replies: make(chan telling)}
	t.run(ctx, func() *sightingv1.KeepRequest { return b.list(block) })
}

// list has the last block of each earlier set of validators, since data from before a rotation can check no later one,
// and then the latest. The node keeps those too, for its siblings.
func (b *Book) list(block func(uint64) (*ledgerv1.Block, error)) *sightingv1.KeepRequest {
	o := &b.own
	o.reading.Lock()
	defer o.reading.Unlock()
	o.mu.Lock()
	latest, rotations := o.latest, o.rotations
	o.mu.Unlock()
	if len(o.earlier) != len(rotations) {
		o.earlier = nil
		for _, height := range rotations {
			if record, err := block(height); err == nil { // A node that is copying its history has it next time.
				o.earlier = append(o.earlier, handoverOf(record))
			}
		}
		if err := b.keep(b.config.Ledger, identity.Public(b.config.Key), listOf(o.earlier)); err != nil {
			b.logger.Warn("cannot record the blocks in which the validators changed", "error", err)
		}
	}
	return listOf(o.earlier, latest)
}

// listOf keeps the first, which an empty node needs, and as many of the latest as fit.
func listOf(earlier []*sightingv1.Handover, later ...*sightingv1.Handover) *sightingv1.KeepRequest {
	list := &sightingv1.KeepRequest{Handovers: slices.Concat(earlier, later)}
	for proto.Size(list) > mostListBytes {
		list.Handovers = slices.Delete(list.Handovers, 1, 2)
	}
	return list
}
