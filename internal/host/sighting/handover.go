package sighting

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	sightingv1 "tidewater.example/ferry/api/ferry/sighting/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/files"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/limit"
)

// mostListBytes holds 4,000 handovers of four validators, or 80 of the largest set.
const mostListBytes = 1 << 20

// mostAside is how many earlier histories are kept of each list.
const mostAside = 3

// keep stores a node's list unchecked, in a file of its own, so that a liar can spoil no other. Whoever is shown a
// handover checks it. A node whose disk went back has a list that ends earlier, which replaces nothing.
func (b *Book) keep(peer string, node identity.PublicKey, untrusted *sightingv1.KeepRequest) error {
	return b.keepAs(peer, node.String(), untrusted)
}

func (b *Book) keepAs(peer, name string, untrusted *sightingv1.KeepRequest) error {
	encoded, err := proto.Marshal(untrusted)
	if err != nil || len(encoded) > mostListBytes {
		return fmt.Errorf("a list of handovers may have %d bytes", mostListBytes)
	}
	b.keeping.Lock()
	defer b.keeping.Unlock()
	b.longest.Store(max(b.longest.Load(), int64(len(encoded))))
	path := filepath.Join(b.listsOf(peer), name)
	list, room := readVersions(path)
	kept := lastOf(list)
	if !isLater(lastOf(untrusted), kept) {
		return nil
	}
	defer wake.Raise(b.unshelved)
	if kept != nil {
		if lastOf(untrusted).GetHeight() <= kept.GetHeight() {
			if err := setAside(path, list); err != nil {
				return err
			}
		}
		return addVersion(path, encoded, room)
	}
	if err := os.MkdirAll(b.listsOf(peer), 0o700); err != nil {
		return err
	}
	// The lists of nodes that have left make room.
	lists, err := os.ReadDir(b.listsOf(peer))
	for _, list := range lists {
		if key, _ := identity.ParsePublicKey(authorOf(list.Name())); !slices.Contains(b.config.LedgersOf(key), peer) {
			err = errors.Join(err, os.Remove(filepath.Join(b.listsOf(peer), list.Name())))
		}
	}
	// The list's directory and the one above it may be new.
	return errors.Join(err, files.Replace(vfs.Default, path, encoded),
		files.SyncDir(vfs.Default, filepath.Dir(b.listsOf(peer))),
		files.SyncDir(vfs.Default, filepath.Dir(b.config.File)))
}

// setAside keeps a list that a newer and no higher one is to replace. One of the two is of a false history, and only
// their ledger can tell which.
func setAside(path string, list *sightingv1.KeepRequest) error {
	encoded, err := proto.Marshal(list)
	if err == nil {
		err = files.Replace(vfs.Default, fmt.Sprintf("%s.aside-%020d", path, lastOf(list).GetTimeUnixMs()), encoded)
	}
	all, _ := filepath.Glob(path + ".aside-*") // The pattern is sound.
	for ; err == nil && len(all) > mostAside; all = all[1:] {
		err = os.Remove(all[0])
	}
	return err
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
	// Those that their authors left come before those that were lent.
	slices.SortStableFunc(lists, func(a, b fs.DirEntry) int { return len(a.Name()) - len(b.Name()) })
	for _, list := range lists {
		handovers := ReadList(filepath.Join(b.listsOf(peer), list.Name())).GetHandovers()
		at := slices.IndexFunc(handovers, func(h *sightingv1.Handover) bool { return h.GetHeight() >= height })
		if at < 0 {
			continue
		}
		next := handovers[at].GetAttestation()
		isNext := func(other []byte) bool { return bytes.Equal(other, next) }
		if len(next) <= limit.AttestationBytes && !slices.ContainsFunc(untrusted, isNext) {
			untrusted = append(untrusted, next)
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
	for _, path := range b.allLists() {
		b.longest.Store(max(b.longest.Load(), int64(proto.Size(ReadList(path)))))
	}
}

// allLists returns their paths, by ledger and then by name.
func (b *Book) allLists() []string {
	paths, _ := filepath.Glob(filepath.Join(b.listsOf("*"), "*")) // What cannot be listed cannot be read either.
	return paths
}

func (b *Book) listsOf(peer string) string {
	return filepath.Join(filepath.Dir(b.config.File), "handovers", peer)
}

func lastOf(list *sightingv1.KeepRequest) (last *sightingv1.Handover) {
	for _, handover := range list.GetHandovers() {
		last = handover
	}
	return last
}

// isLater goes by time too, since a recovery may leave a longer history behind. A list with no times has only heights.
func isLater(offered, kept *sightingv1.Handover) bool {
	keptMs := kept.GetTimeUnixMs()
	return offered.GetHeight() > kept.GetHeight() || keptMs != 0 && offered.GetTimeUnixMs() > keptMs
}
