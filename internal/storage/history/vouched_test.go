package history

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
)

func TestTheVouchedBlockIsNotTheNodesOwn(t *testing.T) {
	const height = 7
	g := newGroup(t)
	g.startThree()
	own := slices.Clone(g.blocks)
	own[height] = proto.CloneOf(own[height])
	own[height].Seed = []byte("another history")
	block, err := g.startOn(3, &disk{blocks: own}).Vouched(t.Context(), height)
	must(t, err)
	if !alike(block, g.blocks[height]) {
		t.Errorf("got %v", block)
	}
}

func TestTheVouchedTimeIsNotTheNodesOwn(t *testing.T) {
	const height = 7
	g := newGroup(t)
	g.startThree()
	own := slices.Clone(g.blocks)
	own[height] = proto.CloneOf(own[height])
	own[height].TimeUnixMs++
	timeMs, err := g.startOn(3, &disk{blocks: own}).VouchedTime(t.Context(), height)
	must(t, err)
	if want := g.blocks[height].GetTimeUnixMs(); timeMs != want {
		t.Errorf("got %d, want %d", timeMs, want)
	}
}
