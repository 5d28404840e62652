package broker

import (
	"strings"
)

const (
	// Handlers' writes count toward a block's bytes for one part in writeParts.
	writeParts = 8
	// Under rules 8 they count for more, if those bytes would otherwise hold over blockWriteBytes of them. A node has
	// several blocks' writes in memory, and copies one's to another in one message.
	blockWriteBytes = 96 << 20
	// That leaves out what replaces a value of the same block, if both have largeValueBytes.
	largeValueBytes = 1 << 10
)

// writing counts a block's writes.
type writing struct {
	// parts is for those that replace nothing.
	parts int
	// largest has the size of each key's largest value so far.
	largest map[serviceKey]int
}

type serviceKey struct{ service, key string }

func (b *Block) newWriting() writing {
	if !b.settings.isGuarded() || b.env.Bytes <= blockWriteBytes/writeParts {
		return writing{parts: writeParts}
	}
	return writing{parts: max(1, blockWriteBytes/b.env.Bytes)}
}

// count returns what the bytes that a run has written take of its block's.
func (w *writing) count(run *handlerContext, bytes int) int {
	replacing := 0
	for _, write := range run.writes {
		if w.parts == writeParts || len(write.value) < largeValueBytes {
			continue
		}
		if w.largest == nil {
			w.largest = map[serviceKey]int{}
		}
		key := serviceKey{run.service, strings.Clone(write.key)}
		before := w.largest[key]
		replacing, w.largest[key] = replacing+min(before, len(write.value)), max(before, len(write.value))
	}
	return replacing/writeParts + max(0, bytes-replacing)/w.parts
}
