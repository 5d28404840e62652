package comet

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestRecentBlocksSurviveATornWrite(t *testing.T) {
	dir := t.TempDir()
	r := must(openRecent(vfs.Default, dir))
	decide := func(block *content) {
		if err := r.keep(block); err != nil {
			t.Fatal(err)
		}
		if err := r.decide(decisionOf(block.manifest)); err != nil {
			t.Fatal(err)
		}
	}
	for height := range int64(recentHeights + 4) {
		decide(contentOf(height+1, bytes.Repeat([]byte{1}, 3000)))
	}
	if oldest := r.oldest(recentHeights + 4); oldest != 5 {
		t.Errorf("memory holds the blocks from %d", oldest)
	}

	// The next height is shorter than the one whose file it takes.
	const height = recentHeights + 5
	path := filepath.Join(dir, "recent-1")
	before, lost, won := must(os.ReadFile(path)), contentOf(height, []byte("lost")),
		contentOf(height, []byte("won"), nil, []byte("too"))
	if err := r.keep(lost); err != nil {
		t.Fatal(err)
	}
	afterLost := int(r.old.recent[1].end)
	decide(won)
	after, end := must(os.ReadFile(path)), int(r.old.recent[1].end)
	if err := r.close(); err != nil {
		t.Fatal(err)
	}

	for written := 0; written <= end; written += 1 + min(16, max(0, end-written-1)) {
		if err := os.WriteFile(path, append(after[:written:written], before[written:]...), 0o600); err != nil {
			t.Fatal(err)
		}
		r := must(openRecent(vfs.Default, dir))
		if found := r.content(height, lost.id); (found != nil) != (written >= afterLost) {
			t.Fatalf("with %d bytes written, the first content is %v", written, found)
		}
		if decided := r.decision(height); (decided != nil) != (written == end) || r.decision(height-1) == nil {
			t.Fatalf("with %d of %d bytes written, the decision is %v", written, end, decided)
		}
		if found := r.content(height, won.id); written == end &&
			!reflect.DeepEqual(bytes.Join(found.bodies, []byte{0}), bytes.Join(won.bodies, []byte{0})) {
			t.Fatalf("the decided transactions are %q", found.bodies)
		}
		if err := r.close(); err != nil {
			t.Fatal(err)
		}
	}
}
