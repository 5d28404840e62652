package sighting

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	sightingv1 "tidewater.example/ferry/api/ferry/sighting/v1"
	"tidewater.example/ferry/api/ferry/sighting/v1/sightingv1connect"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/rpc"
	"tidewater.example/ferry/internal/transport/wake"
)

const (
	// copies is how many peers keep a node's list. One would do, since a cold start asks them all.
	copies = 2
	// tellGap follows each telling. Any block after a backup proves it old, so this hides only a younger backup's loss.
	tellGap    = 2 * time.Second
	tellWithin = 10 * time.Second
	// tellAfter is the part of that gap which comes before a telling, so that a lone call's blocks share one.
	tellAfter = tellGap / 4
	// mostTried bounds the peers that are tried at one go. The wait before the next go doubles up to longestRetry.
	mostTried    = 4
	longestRetry = time.Minute
	// linkLife is how long the links to a keeper outlast the ledger's work. By then their pings have cost a handshake.
	linkLife = 3 * time.Minute
	// retellEvery is how long a keeper that has lost its data may be without an idle ledger's list.
	retellEvery = time.Hour
)

// own is what a node has to leave with its keepers.
type own struct {
	// untold has a signal for each copy.
	untold [copies]wake.Signal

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
	for _, untold := range b.own.untold {
		wake.Raise(untold)
	}
}

func didWork(block *ledgerv1.Block) bool {
	events := len(block.GetResults()) + len(block.GetOutcomes()) + len(block.GetVerdicts())
	return block.GetTransactionBytes() > 0 || events > 0
}

func handoverOf(block *ledgerv1.Block) *sightingv1.Handover {
	return &sightingv1.Handover{
		Height: block.GetHeight(), TimeUnixMs: block.GetTimeUnixMs(), Attestation: block.GetAttestation(),
	}
}

// Spread leaves the ledger's handovers with its keepers after each block that does work, until ctx ends.
// See journal/cold-starts.md.
func (b *Book) Spread(ctx context.Context, block func(height uint64) (*ledgerv1.Block, error)) {
	if b.config.Keepers == nil {
		return
	}
	var tellers sync.WaitGroup
	for i, untold := range b.own.untold {
		t := &teller{config: &b.config, first: i, at: i, links: map[ledger.Node]*rpc.Client{}}
		tellers.Go(func() { t.run(ctx, untold, func() *sightingv1.KeepRequest { return b.list(block) }) })
	}
	tellers.Wait()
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

// A teller looks after one copy. It stays with a keeper until that fails, and shares none with another teller.
type teller struct {
	config *Config
	// first and at are places among the keepers.
	first, at int
	links     map[ledger.Node]*rpc.Client
}

func (t *teller) run(ctx context.Context, untold wake.Signal, list func() *sightingv1.KeepRequest) {
	defer t.hangUp()
	var again, idle <-chan time.Time
	var told time.Time
	for retry := tellGap; ; {
		select {
		case <-ctx.Done():
			return
		case <-idle:
			t.hangUp()
			continue
		case <-untold:
		case <-again:
		}
		wake.Sleep(ctx, max(tellAfter, tellGap-min(time.Since(told), tellGap)))
		select {
		case <-untold:
		default:
		}
		if t.place(ctx, list()) {
			again, idle, retry = time.After(retellEvery), time.After(linkLife), tellGap
		} else {
			again, retry = time.After(retry), min(2*retry, longestRetry)
		}
		told = time.Now()
	}
}

// place reports whether a keeper took the list.
func (t *teller) place(ctx context.Context, list *sightingv1.KeepRequest) bool {
	keepers := t.config.Keepers()
	for range min(mostTried, (len(keepers)+copies-1-t.first)/copies) {
		if t.at >= len(keepers) {
			t.at = t.first
		}
		if t.tell(ctx, keepers[t.at], list) == nil {
			return true
		}
		t.hangUp()
		t.at += copies
	}
	return false
}

func (t *teller) tell(ctx context.Context, nodes []ledger.Node, list *sightingv1.KeepRequest) error {
	for _, node := range nodes {
		if t.links[node] == nil {
			link, err := rpc.NewMuxClient(rpc.ClientConfig{
				Address: node.Address, Server: node.Key, Key: t.config.Key, MaxMessageBytes: answerBytes,
				Ping: linkLife,
			})
			if err != nil {
				return err
			}
			t.links[node] = link
		}
	}
	ctx, cancel := context.WithTimeout(ctx, tellWithin)
	defer cancel()
	var telling errgroup.Group
	for _, node := range nodes {
		telling.Go(func() error {
			_, err := sightingv1connect.NewSightingServiceClient(t.links[node].Client).Keep(ctx, list)
			return err
		})
	}
	return telling.Wait()
}

func (t *teller) hangUp() {
	for _, link := range t.links {
		link.Close()
	}
	clear(t.links)
}
