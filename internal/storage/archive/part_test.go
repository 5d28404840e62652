package archive

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

func TestAPlantedObjectIsNotReadIntoMemory(t *testing.T) {
	const heavy, planted = mostObjectBytes + 1, 16 * mostObjectBytes
	dir, ctx := t.TempDir(), t.Context()
	a := open(t, Config{Dir: dir, Secret: secret})
	writer := a.Begin(65)
	must(t, writer.Add(ctx, &ledgerv1.Block{Height: 65, Logs: make([]byte, heavy)}))
	must(t, writer.Finish(ctx, nil))
	m := writer.Manifest()
	if _, err := a.Block(ctx, m, 65); !errors.Is(err, ErrDamaged) {
		t.Errorf("a heavy block that nobody vouched for gave %v", err)
	}
	if block, err := a.Block(ctx, m.Allowing(heavy), 65); len(block.GetLogs()) != heavy {
		t.Errorf("a heavy block that is allowed gave %v", err)
	}

	for name, read := range map[string]func() error{
		a.partName(65, m.parts[0]): func() error {
			_, err := a.Block(ctx, m.Allowing(math.MaxUint32), 65)
			return err
		},
		a.manifestName(65, 0): func() error {
			_, err := a.manifest(ctx, a.manifestName(65, 0), 65, 65, a.pairWithPresent)
			return err
		},
	} {
		must(t, os.Truncate(filepath.Join(dir, name), planted))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := read()
		runtime.ReadMemStats(&after)
		allocated := after.TotalAlloc - before.TotalAlloc
		if !errors.Is(err, ErrDamaged) || allocated > mostObjectBytes+slackBytes {
			t.Errorf("%s took %d MiB, and gave %v", name, allocated>>20, err)
		}
	}
}
