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

func TestLostSeesOneWrongBitWhetherOrNotThePartWasRead(t *testing.T) {
	config := Config{Dir: t.TempDir(), Secret: secret}
	writer := open(t, config)
	blocks := write(t, writer)
	manifest, err := firstManifest(t, writer)
	must(t, err)
	reader := open(t, config)
	for _, block := range blocks {
		_, err := reader.Block(t.Context(), manifest, block.GetHeight())
		must(t, err)
	}
	parts, _ := filepath.Glob(filepath.Join(config.Dir, "port", "*", "*.blocks"))
	for _, want := range []int{0, len(blocks)} {
		for _, a := range []*Archive{reader, open(t, config)} {
			if lost, err := a.Lost(t.Context(), manifest, 1, 1000); err != nil || len(lost) != want {
				t.Errorf("%d blocks are lost, want %d: %v", len(lost), want, err)
			}
		}
		for _, path := range parts {
			object, err := os.ReadFile(path)
			must(t, err)
			object[len(object)/2] ^= 1
			must(t, os.WriteFile(path, object, 0o600))
		}
	}
}
