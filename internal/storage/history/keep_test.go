package history

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"
)

func (n *node) awaitProof(t *testing.T, height uint64) {
	t.Helper()
	until(t, "it has the proof", func() bool {
		kept, err := n.Keep(height)
		if err == nil && !proto.Equal(proofOf(kept), proofOf(n.disk.blocks[height])) {
			t.Fatalf("it keeps the proof %v", kept)
		}
		return err == nil
	})
}

func TestADamagedBlockThatIsNeededKeepsNoOtherOnTheNode(t *testing.T) {
	t.Parallel()
	g, bucket := newVersionedGroup(t)
	g.startAndForget(1)
	needed := g.needed.Load()
	n := g.start(1, g.disk().damage(needed, needed))
	n.awaitForgotten(t)
	bucket.Down.Store(true)
	n.awaitProof(t, needed)
}

func TestAProofIsTakenFromTheArchiveAndNotOnOneSiblingsWord(t *testing.T) {
	t.Parallel()
	g, _ := newVersionedGroup(t)
	g.startAndForget(1)[0].stop()
	g.start(1, &disk{blocks: otherHistory(g.blocks, 1)})
	startUntold(t, g.config(2), g.disk().freed()).awaitProof(t, 9)
}

func TestAProofIsLostOnlyOnceTheArchiveHasAnsweredWithoutIt(t *testing.T) {
	t.Parallel()
	g, bucket := newVersionedGroup(t)
	writer := g.startAndForget(1)[0]
	writer.stop()
	remove(t, objects(g.bucketDir, 0, "*.blocks"))
	remove(t, objects(g.bucketDir+"/.versions", 0, "*.blocks/*"))
	n := startUntold(t, writer.config, writer.disk)
	for _, want := range []error{errFetching, ErrProofLost} {
		bucket.Down.Store(errors.Is(want, errFetching))
		n.wanted.Store(uint64(9), true)
		failure := n.fetchWanted(t.Context())
		if _, err := n.Keep(9); !errors.Is(err, want) {
			t.Errorf("after a search that gave %v, %v", failure, err)
		}
	}
}

func TestANeededProofOutlastsEveryFreeing(t *testing.T) {
	t.Parallel()
	g, bucket := newVersionedGroup(t)
	n := g.startAndForget(1)[0]
	bucket.Down.Store(true)
	for range 2 {
		must(t, n.keepNeeded(t.Context(), forgettable))
		_, err := n.Keep(g.needed.Load())
		must(t, err)
	}
}
