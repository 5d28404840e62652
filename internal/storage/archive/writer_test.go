package archive

import (
	"context"
	"errors"
	"path/filepath"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// late takes each object after its writer has given up.
type late struct{ bucket }

func (l late) put(ctx context.Context, name string, content []byte) error {
	return errors.Join(errSilent, l.bucket.put(ctx, name, content))
}

func TestAttemptsAtAPartLeaveOneObject(t *testing.T) {
	a := open(t, Config{Dir: t.TempDir(), Secret: secret})
	sound, writer := a.bucket, a.Begin(1)
	a.bucket = late{sound}
	for height := uint64(1); height <= 2; height++ {
		must(t, writer.Add(t.Context(), &ledgerv1.Block{Height: height}))
		for range 3 {
			if err := writer.Finish(t.Context(), nil); !errors.Is(err, errSilent) {
				t.Fatalf("an attempt gave %v", err)
			}
		}
	}
	a.bucket = sound
	must(t, writer.Finish(t.Context(), nil))
	if parts, _ := filepath.Glob(filepath.Join(a.Location, "*", "*", "*.blocks")); len(parts) != 2 {
		t.Errorf("a part of one block and one of two left %v", parts)
	}
	_, err := a.Block(t.Context(), writer.Manifest(), 2)
	must(t, err)
}
