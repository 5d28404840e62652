// Package merkle computes RFC 6962 tree hashes with SHA-256, and inclusion paths.
//
// A path names the side of each sibling instead of a leaf index and tree size, so that none of its
// bits can change without changing the root.
package merkle

import (
	"crypto/sha256"

	"tidewater.example/ferry/internal/wire/codec"
)

// Hash is a SHA-256 digest.
type Hash = [sha256.Size]byte

// Builder finds the root of a stream of leaves without allocating for each. Its zero value is empty.
type Builder struct {
	hasher
	count uint64
	// peaks are the roots of the complete subtrees so far, largest first.
	peaks []Hash
	// open means that the first leaf is still to come. The first peak is then unknown, and path leads up to it.
	open bool
	path []Hash
}

// Add appends a leaf.
func (b *Builder) Add(leaf []byte) { b.addNode(b.leaf(nil, 0, leaf), 1) }

// Len counts the leaves so far.
func (b *Builder) Len() uint64 { return b.count }

// addNode appends a complete subtree of so many leaves, which must divide the number so far.
func (b *Builder) addNode(peak Hash, leaves uint64) {
	for carry := b.count / leaves; carry&1 == 1; carry >>= 1 {
		peak = b.join(&peak)
	}
	b.peaks = append(b.peaks, peak)
	b.count += leaves
}

// join takes off the last peak, and returns its parent with a node on its right.
func (b *Builder) join(right *Hash) Hash {
	last := len(b.peaks) - 1
	left := &b.peaks[last]
	b.peaks = b.peaks[:last]
	if b.open && last == 0 {
		b.path = append(b.path, *right)
		return Hash{}
	}
	return b.node(left, right)
}

// Finish returns the root and empties the builder.
func (b *Builder) Finish() Hash {
	if b.count == 0 {
		return sha256.Sum256(nil)
	}
	root := b.peaks[len(b.peaks)-1]
	b.count, b.peaks = 0, b.peaks[:len(b.peaks)-1]
	for len(b.peaks) > 0 {
		root = b.join(&root)
	}
	return root
}

// Open starts a new tree whose first leaf is not known yet. It ends with Close.
func (b *Builder) Open() {
	b.count, b.peaks, b.open, b.path = 1, append(b.peaks[:0], Hash{}), true, b.path[:0]
}

// Close is Finish for a tree that began with Open. It hashes only the nodes above the first leaf and the last.
func (b *Builder) Close(first []byte) Hash {
	b.Finish()
	b.open = false
	return Path{Siblings: b.path}.root(&b.hasher, first)
}

// Tree keeps every level, to prove any leaf.
type Tree struct{ levels [][]Hash }

// NewTree hashes the leaves.
func NewTree(leaves [][]byte) Tree {
	var builder hasher
	level := make([]Hash, len(leaves))
	for i, leaf := range leaves {
		level[i] = builder.leaf(nil, 0, leaf)
	}
	levels := [][]Hash{level}
	for len(level) > 1 {
		// Lifting an odd last node unchanged gives RFC 6962's split at the largest power of two.
		above := make([]Hash, (len(level)+1)/2)
		for i := range above {
			above[i] = level[2*i]
			if 2*i+1 < len(level) {
				above[i] = builder.node(&level[2*i], &level[2*i+1])
			}
		}
		levels, level = append(levels, above), above
	}
	return Tree{levels}
}

// Root is the tree's hash.
func (t Tree) Root() Hash {
	if top := t.levels[len(t.levels)-1]; len(top) == 1 {
		return top[0]
	}
	return sha256.Sum256(nil)
}

// Path proves the leaf at position, which must exist.
func (t Tree) Path(position int) Path {
	var path Path
	for _, level := range t.levels {
		if sibling := position ^ 1; sibling < len(level) {
			path.Left |= uint64(position&1) << len(path.Siblings)
			path.Siblings = append(path.Siblings, level[sibling])
		}
		position /= 2
	}
	return path
}

// MaxDepth bounds a path, and so a tree to 2^32 leaves.
const MaxDepth = 32

// Path leads from a leaf up to the root.
type Path struct {
	// Left has bit i set if Siblings[i] is on the left.
	Left     uint64
	Siblings []Hash
}

// Root is the root of a tree that has leaf at the end of this path.
func (p Path) Root(leaf []byte) Hash { return p.root(new(hasher), leaf) }

func (p Path) root(h *hasher, leaf []byte) Hash {
	hash := h.leaf(nil, 0, leaf)
	for i := range p.Siblings {
		if p.Left>>i&1 == 1 {
			hash = h.node(&p.Siblings[i], &hash)
		} else {
			hash = h.node(&hash, &p.Siblings[i])
		}
	}
	return hash
}

// Append encodes the path.
func (p Path) Append(out []byte) []byte {
	out = codec.AppendUints(out, uint64(len(p.Siblings)), p.Left)
	for i := range p.Siblings {
		out = append(out, p.Siblings[i][:]...)
	}
	return out
}

// ReadPath decodes what Append wrote.
func ReadPath(r *codec.Reader) Path {
	depth := r.UpTo(MaxDepth)
	path := Path{Left: r.UpTo(1<<depth - 1), Siblings: make([]Hash, depth)}
	for i := range path.Siblings {
		path.Siblings[i] = r.Hash()
	}
	return path
}
