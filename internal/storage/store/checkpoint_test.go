package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestHugeBlocksStayInMemoryTwoAtATime(t *testing.T) {
	options := Options{FS: vfs.NewMem(), hugeBytes: 1}
	s := mustOpen(t, "data", options)
	for range 30 {
		must(t, commitScripted(s))
		if held := len(s.epoch.memory.blocks); held > 2 {
			t.Fatalf("%d blocks are in memory", held)
		}
	}
	must(t, s.Close())
	s = mustOpen(t, "data", options)
	defer s.Close()
	if checkScripted(t, s, 30); len(s.log.firsts) > 3 {
		t.Errorf("a start reads %d log files", len(s.log.firsts))
	}
}
