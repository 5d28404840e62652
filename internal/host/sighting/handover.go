package sighting

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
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
	return errors.Join(b.makeRoom(peer), b.writeList(peer, name, encoded))
}

func (b *Book) writeList(peer, name string, encoded []byte) error {
	if err := os.MkdirAll(b.listsOf(peer), 0o700); err != nil {
		return err
	}
	// The list's directory and the one above it may be new.
	return errors.Join(files.Replace(vfs.Default, filepath.Join(b.listsOf(peer), name), encoded),
		files.SyncDir(vfs.Default, filepath.Dir(b.listsOf(peer))),
		files.SyncDir(vfs.Default, filepath.Dir(b.config.File)))
}

// makeRoom removes the lists of nodes that have left. A dismissal outlasts its author, so it spares an answer's worth.
func (b *Book) makeRoom(peer string) (err error) {
	spared := 0
	for _, name := range b.listNames(peer) {
		switch {
		case isBundle(name) || !b.hasLeft(peer, name):
		case isDismissal(name) && spared < mostAttestations:
			spared++
		default:
			err = errors.Join(err, os.Remove(filepath.Join(b.listsOf(peer), name)))
		}
	}
	return err
}

// hasLeft reports whether the author of a list is no longer a node of a ledger.
func (b *Book) hasLeft(peer, list string) bool {
	key, _ := identity.ParsePublicKey(authorOf(list))
	return b.config.LedgersOf == nil || !slices.Contains(b.config.LedgersOf(key), peer)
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
	done, err := b.awaitReading(ctx, peer)
	if err != nil {
		return nil, err
	}
	defer done()
	names := b.listNames(peer)
	orders, _ := b.ordersOf(peer, names)
	if height == math.MaxUint64 {
		return orders, nil
	}
	return withNew(b.firstOfEach(peer, slices.DeleteFunc(names, isBundle), height), orders...), nil
}

// strangers is no ledger's name. They share one turn, so that they hold up no ledger's questions.
const strangers = ""

func (b *Book) awaitReading(ctx context.Context, asker string) (done func(), _ error) {
	stored, _ := b.reading.LoadOrStore(asker, semaphore.NewWeighted(1))
	turn := stored.(*semaphore.Weighted)
	return func() { turn.Release(1) }, turn.Acquire(ctx, 1)
}

// listNames puts the lists that their authors left before those that were lent. The dismissals of nodes that have left
// come last, newest first, so that they crowd out nothing.
func (b *Book) listNames(peer string) (names []string) {
	lists, err := os.ReadDir(b.listsOf(peer))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		b.logger.Warn("cannot read the handovers of a ledger", "peer", peer, "error", err)
	}
	var orphans []string
	keptAt := map[string]int64{}
	for _, list := range lists {
		if name := list.Name(); isDismissal(name) && b.hasLeft(peer, name) {
			orphans = append(orphans, name)
			keptAt[name] = lastOf(ReadList(filepath.Join(b.listsOf(peer), name))).GetTimeUnixMs()
		} else {
			names = append(names, name)
		}
	}
	slices.SortStableFunc(names, func(a, b string) int { return len(a) - len(b) })
	slices.SortStableFunc(orphans, func(a, b string) int { return cmp.Compare(keptAt[b], keptAt[a]) })
	return append(names, orphans...)
}

func (b *Book) firstOfEach(peer string, lists []string, height uint64) (untrusted [][]byte) {
	for _, name := range lists {
		handovers := ReadList(filepath.Join(b.listsOf(peer), name)).GetHandovers()
		at := slices.IndexFunc(handovers, func(h *sightingv1.Handover) bool { return h.GetHeight() >= height })
		if at < 0 {
			continue
		}
		untrusted = withNew(untrusted, handovers[at].GetAttestation())
		if len(untrusted) == mostAttestations {
			break
		}
	}
	return untrusted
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
