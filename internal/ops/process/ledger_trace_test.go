package process

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestAStartRemovesOnlyTracesThatNoNodeNeeds(t *testing.T) {
	dir, old := t.TempDir(), time.Now().Add(-2*traceLife)
	stays := map[string]bool{
		"own-2": true, "own-2@7": true, "own-22": false, "own-1": false, "live-1": true, "gone-1": false,
	}
	for name := range stays {
		path := filepath.Join(dir, name)
		err := os.WriteFile(path, nil, 0o600)
		if name == "own-2" || name == "gone-1" {
			err = errors.Join(err, os.Chtimes(path, old, old))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	traceIn(dir, "own", 2)
	for name, want := range stays {
		if _, err := os.Stat(filepath.Join(dir, name)); (err == nil) != want {
			t.Errorf("%s: %v", name, err)
		}
	}
}
