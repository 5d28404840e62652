package sighting

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	sightingv1 "tidewater.example/ferry/api/ferry/sighting/v1"
	"tidewater.example/ferry/api/ferry/sighting/v1/sightingv1connect"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/files"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/limit"
)

const (
	// mostListBytes holds 4,000 handovers of four validators, or 80 of the largest set.
	mostListBytes = 1 << 20
	tellWithin    = 10 * time.Second
	// The wait before keepers that are silent or new are tried doubles from firstTell to lastTell.
	firstTell = 250 * time.Millisecond
	lastTell  = time.Minute
	// retellEvery is how long a keeper that has lost its data may be without the list.
	retellEvery = time.Hour
)

// Rotated is told the published blocks in which the ledger's validators changed. It does not wait.
func (b *Book) Rotated(heights []uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(heights) != len(b.rotations) {
		b.rotations = heights
		wake.Raise(b.rotated)
	}
}

// Spread leaves the ledger's handovers in this book and with every keeper, until ctx ends. A keeper that joined or
// upgraded after a rotation has seen nothing of the earlier validators. See journal/later-blocks.md.
func (b *Book) Spread(ctx context.Context, block func(height uint64) (*ledgerv1.Block, error)) {
	var retry <-chan time.Time
	var told map[ledger.Node]bool
	var since time.Time
	for wait := firstTell; b.config.Keepers != nil; wait = min(2*wait, lastTell) {
		select {
		case <-ctx.Done():
			return
		case <-b.rotated:
			since, wait = time.Time{}, firstTell
		case <-retry:
		}
		if time.Since(since) > retellEvery {
			since, told = time.Now(), map[ledger.Node]bool{}
		}
		b.mu.Lock()
		heights := b.rotations
		b.mu.Unlock()
		list, err := listHandovers(heights, block)
		if err == nil {
			err = b.keep(b.config.Ledger, identity.Public(b.config.Key), list)
			b.tell(ctx, list, told)
		}
		if err != nil {
			b.logger.Debug("cannot record the blocks in which the validators changed", "error", err)
		}
		retry = time.After(wait)
	}
}

// listHandovers keeps the first, which an empty node needs, and as many of the latest as fit.
func listHandovers(heights []uint64, block func(uint64) (*ledgerv1.Block, error)) (*sightingv1.KeepRequest, error) {
	list := new(sightingv1.KeepRequest)
	for _, height := range heights {
		record, err := block(height)
		if err != nil {
			return nil, err
		}
		handover := &sightingv1.Handover{Height: height, Attestation: record.GetAttestation()}
		list.Handovers = append(list.Handovers, handover)
	}
	for proto.Size(list) > mostListBytes {
		list.Handovers = slices.Delete(list.Handovers, 1, 2)
	}
	return list, nil
}

// tell gives the list to each keeper that is not yet in told, and adds those that take it.
func (b *Book) tell(ctx context.Context, list *sightingv1.KeepRequest, told map[ledger.Node]bool) {
	ctx, cancel := context.WithTimeout(ctx, tellWithin)
	defer cancel()
	var mu sync.Mutex
	var telling sync.WaitGroup
	for _, node := range slices.DeleteFunc(b.config.Keepers(), func(node ledger.Node) bool { return told[node] }) {
		telling.Go(func() {
			link, err := dial(node, b.config.Key)
			if err != nil {
				return
			}
			defer link.Close()
			_, err = sightingv1connect.NewSightingServiceClient(link.Client).Keep(ctx, list)
			mu.Lock()
			defer mu.Unlock()
			told[node] = err == nil
		})
	}
	telling.Wait()
}

// keep stores a node's list unchecked, in a file of its own, so that a liar can spoil no other. Whoever is shown a
// handover checks it. A node whose disk went back has a list that ends earlier, which replaces nothing.
func (b *Book) keep(peer string, node identity.PublicKey, untrusted *sightingv1.KeepRequest) error {
	encoded, err := proto.Marshal(untrusted)
	if err != nil || len(encoded) > mostListBytes {
		return fmt.Errorf("a list of handovers may have %d bytes", mostListBytes)
	}
	b.keeping.Lock()
	defer b.keeping.Unlock()
	b.longest.Store(max(b.longest.Load(), int64(len(encoded))))
	path := filepath.Join(b.listsOf(peer), node.String())
	if lastHeight(untrusted) <= lastHeight(readList(path)) {
		return nil
	}
	if err := os.MkdirAll(b.listsOf(peer), 0o700); err != nil {
		return err
	}
	// The lists of nodes that have left make room.
	lists, err := os.ReadDir(b.listsOf(peer))
	for _, list := range lists {
		if key, _ := identity.ParsePublicKey(list.Name()); !slices.Contains(b.config.LedgersOf(key), peer) {
			err = errors.Join(err, os.Remove(filepath.Join(b.listsOf(peer), list.Name())))
		}
	}
	// The list's directory and the one above it may be new.
	return errors.Join(err, files.Replace(vfs.Default, path, encoded),
		files.SyncDir(vfs.Default, filepath.Dir(b.listsOf(peer))),
		files.SyncDir(vfs.Default, filepath.Dir(b.config.File)))
}

// handoversFrom returns the first handover from a height on, of each list that a ledger's nodes have left, until an
// answer is full. A ledger chooses how many lists it has and how long they are, so its questions take turns.
func (b *Book) handoversFrom(ctx context.Context, peer string, height uint64) (untrusted [][]byte, _ error) {
	stored, _ := b.reading.LoadOrStore(peer, semaphore.NewWeighted(1))
	turn := stored.(*semaphore.Weighted)
	if err := turn.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer turn.Release(1)
	lists, err := os.ReadDir(b.listsOf(peer))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		b.logger.Warn("cannot read the handovers of a ledger", "peer", peer, "error", err)
	}
	for _, list := range lists {
		handovers := readList(filepath.Join(b.listsOf(peer), list.Name())).GetHandovers()
		at := slices.IndexFunc(handovers, func(h *sightingv1.Handover) bool { return h.GetHeight() >= height })
		if at >= 0 && len(handovers[at].GetAttestation()) <= limit.AttestationBytes {
			untrusted = append(untrusted, handovers[at].GetAttestation())
		}
		if len(untrusted) == mostAttestations {
			break
		}
	}
	return untrusted, nil
}

// AnswerBytes bounds the handovers in one answer. It is small unless a node has left a long list. It does not block.
func (b *Book) AnswerBytes() int {
	return mostAttestations * int(min(b.longest.Load(), limit.AttestationBytes))
}

func (b *Book) measureLists() {
	paths, _ := filepath.Glob(filepath.Join(b.listsOf("*"), "*")) // At worst the answers are charged too little.
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			b.longest.Store(max(b.longest.Load(), info.Size()))
		}
	}
}

func (b *Book) listsOf(peer string) string {
	return filepath.Join(filepath.Dir(b.config.File), "handovers", peer)
}

// readList returns nil for a file that is missing or torn.
func readList(path string) *sightingv1.KeepRequest {
	list := new(sightingv1.KeepRequest)
	if stored, err := os.ReadFile(path); err != nil || proto.Unmarshal(stored, list) != nil {
		return nil
	}
	return list
}

func lastHeight(list *sightingv1.KeepRequest) (height uint64) {
	for _, handover := range list.GetHandovers() {
		height = handover.GetHeight()
	}
	return height
}
