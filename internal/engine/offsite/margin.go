package offsite

import (
	"context"
	"maps"
	"path"
	"slices"
	"strings"

	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/route"
)

// A margin judges by objects' names whether a restore would have enough, after the loss of any stores that may be lost.
// What a quorum has written passes, until one of their stores is replaced or the archive moves.
type margin struct {
	// folder reads every store.
	folder
	owners owners
	// spare stores may be lost. Of the validators that are left, it takes vouching for a checkpoint, and copying for a
	// block, whose copies may be shards.
	spare, vouching, copying int
}

func (k *Keeper) margin(all folder, root route.TrustRoot) margin {
	m := margin{folder: all, owners: k.owners, copying: 1}
	_, m.vouching = seated(root, nil)
	m.spare = min(quorum.Faulty(len(m.Archive().Stores())), m.vouching-1)
	if k.fence.seat.Load() != nil {
		m.copying = m.vouching
	}
	return m
}

// byStore begins with the store that has the most of some objects.
func (m margin) byStore(objects []archive.Object) [][]archive.Object {
	stores := map[*archive.Archive][]archive.Object{}
	for _, o := range objects {
		stores[m.StoreOf(o)] = append(stores[m.StoreOf(o)], o)
	}
	return slices.SortedFunc(maps.Values(stores), func(a, b []archive.Object) int { return len(b) - len(a) })
}

// outlasting counts the validators that still have one of some objects once the fullest stores are lost.
func (m margin) outlasting(objects []archive.Object) int {
	stores, tags := m.byStore(objects), map[string]bool{}
	for _, o := range slices.Concat(stores[min(m.spare, len(stores)):]...) {
		tags[tagIn(o)] = true
	}
	return len(tags)
}

// holds reports whether a checkpoint would outlast the loss, with each later block up to a height.
func (m margin) holds(ctx context.Context, c *checkpoint, manifests []archive.Object, upTo uint64) (bool, error) {
	height := c.record.GetHeight()
	chunks, err := m.numbered(ctx, m.chunksPrefix(height))
	if err != nil || m.outlasting(manifests) < m.vouching {
		return false, err
	}
	for index := range uint64(len(c.keys)) {
		if len(m.byStore(chunks[index])) <= m.spare {
			return false, nil
		}
	}
	exposed, err := m.exposed(ctx, height+1, upTo, nil)
	return exposed == nil, err
}

// exposed returns the heights in a range whose writes would not outlast the loss. It passes over a block with a copy
// that is excused.
func (m margin) exposed(
	ctx context.Context, first, last uint64, isExcused func(archive.Object) bool,
) (heights []uint64, err error) {
	var copies, pieces map[uint64][]archive.Object
	for height := first; height <= last; height++ {
		if number := height / folderBlocks; copies == nil || height%folderBlocks == 0 {
			if copies, err = m.numbered(ctx, m.blocksPrefix(number)); err == nil && m.copying > 1 {
				pieces, err = m.numbered(ctx, m.piecesPrefix(number))
			}
			if err != nil {
				return nil, err
			}
		}
		own := slices.DeleteFunc(copies[height], m.owners.isForeign)
		if !m.giveWrites(own, pieces[height]) && (isExcused == nil || !slices.ContainsFunc(own, isExcused)) {
			heights = append(heights, height)
		}
	}
	return heights, nil
}

// giveWrites looks for enough heads with equally many pieces beside them. No name says how many a shard has, but so
// many validators include one that has signed the block, and whose shard is therefore finished.
func (m margin) giveWrites(copies, pieces []archive.Object) bool {
	type writer struct {
		store *archive.Archive
		tag   string
	}
	stripes := map[writer]map[string]bool{}
	for _, o := range pieces {
		by := writer{m.StoreOf(o), tagIn(o)}
		if stripes[by] == nil {
			stripes[by] = map[string]bool{}
		}
		stripes[by][stripeIn(o)] = true
	}
	alike := map[int][]archive.Object{}
	for _, o := range copies {
		if count := len(stripes[writer{m.StoreOf(o), tagIn(o)}]); hasWrites(o) {
			alike[count] = append(alike[count], o)
		}
	}
	for _, heads := range alike {
		if m.outlasting(heads) >= m.copying {
			return true
		}
	}
	return false
}

// stripeIn returns the number that follows the height in a piece's name.
func stripeIn(piece archive.Object) string {
	_, rest, _ := strings.Cut(path.Base(piece.Name), ".")
	stripe, _, _ := strings.Cut(rest, ".")
	return stripe
}
