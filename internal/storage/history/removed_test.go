package history

import (
	"slices"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/member"
)

// The node's process still lists the fourth node, and its state does not.
func TestANodeThatHasNotHeardOfARemovalGivesTheRemovedNodeNoSpan(t *testing.T) {
	t.Parallel()
	g, _ := newVersionedGroup(t)
	config := g.config(0)
	config.OwnRecord = func(kv.Reader) *member.Record { return nil }
	config.Listed = func(*member.Record) []identity.PublicKey {
		return []identity.PublicKey{g.nodes[0].Key, g.nodes[1].Key, g.nodes[2].Key}
	}
	n := start(t, config, g.disk())
	n.awaitTended(t)
	if found := ArchivedHeights(t, g.config(3), 9); len(found) > 0 {
		t.Errorf("the removed node opens %v", found)
	}
	if found := ArchivedHeights(t, g.config(2), 9); !slices.Equal(found, []uint64{9, 10, 65, 129}) {
		t.Errorf("a node that stays opens %v", found)
	}
	if !n.IsRemoved(g.nodes[3].Key) || n.IsRemoved(g.nodes[2].Key) {
		t.Error("it would serve the removed node, or not one that stays")
	}
}
