package sim

import (
	"fmt"
	"testing"
)

// Clients may take a block or two to find that the node is back.
func TestWhatPiledUpDuringAnOutageIsSpreadOverSeveralBlocks(t *testing.T) {
	const batches, each = 30, 1000
	f := newFixture(t)
	f.BlockSteps = 200_000
	must(t, f.mustOpen().close())
	c := f.mustOpen()
	defer c.close()
	advance(t, c)
	for i := range batches {
		f.offer(c, f.gateway, sends(fmt.Sprint(i, "-"), each)...)
	}
	steps := advance(t, c).GetSteps()
	if steps > batches*each/2 {
		t.Fatalf("one block took %d of the calls", steps)
	}
	for range batches {
		steps += advance(t, c).GetSteps()
	}
	if steps != batches*each {
		t.Errorf("the blocks took %d calls in all", steps)
	}
}
