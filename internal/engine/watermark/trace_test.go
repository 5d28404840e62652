package watermark

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/storage/store/disktest"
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
		if got, err := f.Trace(trace, Word{}); got.Continuity != want || err != nil {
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

func TestAMarkThatWasNeverWrittenIsNotTraced(t *testing.T) {
	var failure error
	disk, trace := disktest.Before(vfs.NewMem(), func(string) error { return failure }), filepath.Join(t.TempDir(), "t")
	f, err := Open(disk, "watermark", true)
	check(t, err)
	_, err = f.Trace(trace, Word{})
	check(t, err, f.BeginTrace(), f.Advance(markAt(1)))
	if failure = syscall.EIO; f.Advance(markAt(2)) == nil {
		t.Fatal("the write did not fail")
	}
	failure = nil
	check(t, f.Close())
	f, err = Open(disk, "watermark", false)
	check(t, err)
	if got, err := f.Trace(trace, Word{}); got.Continuity != Unbroken {
		t.Errorf("got %v, %v", got, err)
	}
	check(t, f.Close())
}

func TestAnOperatorsWordBeginsAnotherTrace(t *testing.T) {
	trace := filepath.Join(t.TempDir(), "trace")
	vouched := Word{TimeMs: 70, Marked: 3}
	for i, step := range []struct {
		from, to, traced uint64
		word             Word
		want             Continuity
	}{
		{from: 3, to: 9, want: Untraced},
		{from: 3, want: WentBack, traced: 9},
		{from: 3, to: 5, word: vouched, want: Untraced},
		{from: 5, to: 20, word: vouched, want: Unbroken, traced: 5},
		// This backup was made after the word.
		{from: 3, word: vouched, want: WentBack, traced: 20},
		// These were made before it, and have nothing that it disowned.
		{from: 3, want: WentBack, traced: 20},
		{from: 2, want: WentBack, traced: 20},
		// A second word counts against a backup of the second history, and not against the first.
		{from: 20, to: 30, word: Word{TimeMs: 80, Marked: 20}, want: Untraced},
		{from: 15, word: vouched, want: WentBack, traced: 30},
		{from: 3, want: WentBack, traced: 30},
		// The first history returns, and the second is forgotten.
		{from: 9, to: 10, want: WentBack},
		{from: 10, want: Unbroken, traced: 10},
	} {
		f := mustOpen(t, written(t, step.from))
		if got, err := f.Trace(trace, step.word); got != (Start{step.want, step.from, step.traced}) || err != nil {
			t.Fatalf("step %d: %+v, %v", i, got, err)
		}
		if step.to > 0 {
			check(t, f.BeginTrace(), f.Advance(markAt(step.to)))
		}
		check(t, f.Close())
	}
}
