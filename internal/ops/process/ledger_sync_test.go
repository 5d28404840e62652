package process

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAStartSyncsEveryFileThatItBuildsOn(t *testing.T) {
	data := filepath.Join(t.TempDir(), "data")
	table := filepath.Join(data, "ledger", "state", "000001.sst")
	if err := errors.Join(os.MkdirAll(filepath.Dir(table), 0o700), os.WriteFile(table, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	var done []string
	disk := vfs.WithLogging(vfs.Default, func(format string, arguments ...any) {
		done = append(done, fmt.Sprintf(format, arguments...))
	})
	if err := syncFiles(disk, data+"-of-a-new-node", data); err != nil {
		t.Fatal(err)
	}
	for path := table; strings.HasPrefix(path, filepath.Dir(data)); path = filepath.Dir(path) {
		if !slices.Contains(done, "sync: "+path) {
			t.Errorf("%s is not synced", path)
		}
	}
}
