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
// them. The builder must be empty, and is left so.
func (b *Builder) HashRecords(records []byte) (root Hash, last []byte, err error) {
	return b.HashSalted(records, nil)
}

// Salt appends what precedes the record at a position, in its leaf. It must be safe for concurrent use.
type Salt func(out []byte, position uint64) []byte

// HashSalted is HashRecords with a salt in each leaf, so that one leaf's path confirms no guess at another.
func (b *Builder) HashSalted(records []byte, salt Salt) (root Hash, last []byte, err error) {
	if last, err = b.AddRecords(records, salt); err != nil {
		return Hash{}, nil, err
	}
	return b.Finish(), last, nil
}

// AddRecords appends a leaf for each record and returns the last, or appends none if they are malformed.
// The salt may be nil. A long run is hashed on several threads.
func (b *Builder) AddRecords(records []byte, salt Salt) (last []byte, err error) {
	// starts has the offset of each leaf that would begin a subtree.
	var starts []int
	r := codec.NewReader(records)
	for position := b.count; r.Len() > 0; position++ {
		if position%subtreeLeaves == 0 && position > 0 {
			starts = append(starts, len(records)-r.Len())
		}
		last = r.Bytes()
	}
	if r.Err() != nil {
		return nil, r.Err()
	}
	if threads := (len(starts) + 1) / subtreesPerThread; threads > 1 {
		b.addLeaves(records[:starts[0]], b.count, salt)
		b.addSubtrees(records, starts, salt, min(threads, runtime.GOMAXPROCS(0)))
		records = records[starts[len(starts)-1]:]
	}
	b.addLeaves(records, b.count, salt)
	return last, nil
}

// addSubtrees appends the complete subtree between each two starts.
func (b *Builder) addSubtrees(records []byte, starts []int, salt Salt, threads int) {
	nodes := make([]Hash, len(starts)-1)
	var taken atomic.Int64
	work := func() {
		var own Builder
		for i := int(taken.Add(1)) - 1; i < len(nodes); i = int(taken.Add(1)) - 1 {
			own.addLeaves(records[starts[i]:starts[i+1]], b.count+uint64(i)*subtreeLeaves, salt)
			nodes[i] = own.Finish()
		}
	}
	var others sync.WaitGroup
	for range threads - 1 {
		others.Go(work)
	}
	work()
	others.Wait()
	for _, node := range nodes {
		b.addNode(node, subtreeLeaves)
	}
}

func (b *Builder) addLeaves(records []byte, position uint64, salt Salt) {
	for r := codec.NewReader(records); r.Len() > 0; position++ {
		b.addNode(b.leaf(salt, position, r.Bytes()), 1)
	}
}
