package archive

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestLostReadsThePartsOfTheHeightsAskedForAndNoOthers(t *testing.T) {
	config := Config{Dir: t.TempDir(), Secret: secret}
	a := open(t, config)
	blocks := write(t, a)
	manifest, err := firstManifest(t, a)
	must(t, err)
	parts, _ := filepath.Glob(filepath.Join(config.Dir, "port", "*", "*.blocks"))
	for _, path := range parts {
		must(t, os.Remove(path))
	}
	for first, p := range manifest.placed {
		var want []uint64
		for i := range p.blocks {
			want = append(want, first+i)
		}
		for _, height := range want {
			if lost, err := a.Lost(t.Context(), manifest, height, height); err != nil || !slices.Equal(lost, want) {
				t.Errorf("block %d gave %v and %v, want %v", height, lost, err, want)
			}
		}
	}
	if lost, err := a.Lost(t.Context(), manifest, 1, 1000); err != nil || len(lost) != len(blocks) {
		t.Errorf("%d of %d blocks are lost: %v", len(lost), len(blocks), err)
	}
}
