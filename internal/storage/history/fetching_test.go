package history

import (
	"errors"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// Verifying a block may need the proof of an earlier rotation, which a node that came back empty lacks at first.
func TestABlockIsNotFalseForWantOfAProof(t *testing.T) {
	blocks, _ := drawChain(chainBlocks)
	var n *node
	n = startOn(t, Config{Archive: openArchive(t, t.TempDir()), Verify: func(*ledgerv1.Block) error {
		_, err := n.Keep(3)
		return err
	}}, &disk{blocks: blocks, forgotten: SpanBlocks}, nil)
	if err := n.verify(blocks[4]); err == nil || errors.Is(err, errFalse) {
		t.Errorf("with no proof to go by, it said %v", err)
	}
}
