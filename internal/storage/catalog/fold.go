package catalog

import (
	"encoding/binary"
	"slices"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/kv"
)

// A caller chooses its callee's name, and a call to a service that does not exist is rolled back like any other. So
// those are the only topics that an outsider can multiply.
const (
	// mostRolledBack is how many services a block's line names, of those at which one peer's calls were rolled back.
	mostRolledBack = 16
	// AnyService stands for them all if there are more. No service has that name.
	AnyService = "*"
)

// Folded returns a block's topics, in order, with AnyService in the place of too many.
func Folded(topics []Topic) []Topic {
	named := map[string]int{}
	for _, t := range topics {
		if t.Incoming && t.RolledBack {
			named[t.Peer]++
		}
	}
	folded := slices.DeleteFunc(slices.Clone(topics), func(t Topic) bool {
		return t.Incoming && t.RolledBack && named[t.Peer] > mostRolledBack
	})
	if len(folded) == len(topics) {
		return topics
	}
	for peer, services := range named {
		if services > mostRolledBack {
			folded = append(folded, Topic{Incoming: true, RolledBack: true, Service: AnyService, Peer: peer})
		}
	}
	slices.SortFunc(folded, Topic.compare)
	return folded
}

// FoldFrom has the lines folded from a height on, unless they already are.
func FoldFrom(state kv.Store, height uint64) {
	if key := stateKey(foldKind, 0); state.Get(key) == nil {
		state.Set(key, codec.AppendUints(nil, height))
	}
}

// AsListed returns a block's line as the state has it, or had it.
func AsListed(state kv.Reader, line Line) Line {
	if from, size := binary.Uvarint(state.Get(stateKey(foldKind, 0))); size > 0 && line.Height >= from {
		line.Topics = Folded(line.Topics)
	}
	return line
}
