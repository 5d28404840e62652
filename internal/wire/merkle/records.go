package merkle

import (
	"runtime"
	"sync"
	"sync/atomic"

	"tidewater.example/ferry/internal/wire/codec"
)

const (
	// subtreeLeaves is a power of two, so each run of that many leaves is a node of the whole tree.
	subtreeLeaves = 256
	// subtreesPerThread are worth waking one for.
	subtreesPerThread = 2
)

// HashRecords finds the root of a run of byte strings, each after its length, and returns the last of
// them. The builder must be empty, and is left so. A long run is hashed on several threads.
func (b *Builder) HashRecords(records []byte) (root Hash, last []byte, err error) {
	return b.HashSalted(records, nil)
}

// Salt appends what precedes the record at a position, in its leaf. It must be safe for concurrent use.
type Salt func(out []byte, position uint64) []byte

// HashSalted is HashRecords with a salt in each leaf, so that one leaf's path confirms no guess at another.
func (b *Builder) HashSalted(records []byte, salt Salt) (root Hash, last []byte, err error) {
	subtrees := make([][]byte, 0, 1)
	r := codec.NewReader(records)
	for r.Len() > 0 {
		for n := 0; n < subtreeLeaves && r.Len() > 0; n++ {
			last = r.Bytes()
		}
		size := len(records) - r.Len()
		subtrees, records = append(subtrees, records[:size]), records[size:]
	}
	if r.Err() != nil {
		return Hash{}, nil, r.Err()
	}
	switch len(subtrees) {
	case 0:
		return b.Finish(), nil, nil
	case 1:
		return b.hashSubtree(subtrees[0], 0, salt), last, nil
	}
	for _, node := range b.hashSubtrees(subtrees, salt) {
		b.addNode(node)
	}
	return b.Finish(), last, nil
}

func (b *Builder) hashSubtrees(subtrees [][]byte, salt Salt) []Hash {
	nodes := make([]Hash, len(subtrees))
	var taken atomic.Int64
	work := func(own *Builder) {
		for i := int(taken.Add(1)) - 1; i < len(nodes); i = int(taken.Add(1)) - 1 {
			nodes[i] = own.hashSubtree(subtrees[i], uint64(i)*subtreeLeaves, salt)
		}
	}
	var others sync.WaitGroup
	for range min(len(subtrees)/subtreesPerThread, runtime.GOMAXPROCS(0)) - 1 {
		others.Go(func() { work(new(Builder)) })
	}
	work(b)
	others.Wait()
	return nodes
}

func (b *Builder) hashSubtree(records []byte, position uint64, salt Salt) Hash {
	for r := codec.NewReader(records); r.Len() > 0; position++ {
		prefix := leafPrefix
		if salt != nil {
			b.prefix = salt(append(b.prefix[:0], leafPrefix...), position)
			prefix = b.prefix
		}
		b.addNode(b.hash(prefix, r.Bytes()))
	}
	return b.Finish()
}
