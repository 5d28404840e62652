package watermark

import (
	"os"
	"path/filepath"
	"testing"
)

func check(t *testing.T, errs ...error) {
	t.Helper()
	for _, err := range errs {
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestATraceTellsARestartFromAWatermarkThatWentBack(t *testing.T) {
	old, own, moved := written(t, 3), written(t, 3), written(t, 9)
	trace := filepath.Join(t.TempDir(), "trace")
	start := func(path string, want Continuity) *File {
		t.Helper()
		f := mustOpen(t, path)
		if got, err := f.Trace(trace); got != want || err != nil {
			t.Fatalf("at block %d: %v, %v; want %v", f.Mark().Height, got, err, want)
		}
		return f
	}
	// A node that marks a block before it knows that it is up to date leaves no trace.
	f := start(own, Untraced)
	check(t, f.Advance(markAt(4)), f.Close())
	f = start(own, Untraced)
	check(t, f.BeginTrace(), f.Advance(markAt(5)), f.Close())
	f = start(own, Unbroken)
	check(t, f.Stage(markAt(6)), f.Close())
	f = start(old, WentBack)
	check(t, f.Advance(markAt(4)), f.Close())
	check(t, start(old, WentBack).Close(), start(own, Unbroken).Close())
	// The keys have signed on another machine, so the old trace says nothing any more.
	check(t, start(moved, Untraced).Close())
	f = start(own, Untraced)
	check(t, f.BeginTrace(), f.Close(), os.Remove(trace))
	check(t, start(own, Untraced).Close())
}
