package history

import (
	"testing"

	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/catalog"
)

func TestTheArchiveAwaitsItsFirstSpanAndEveryCallThatHasLongEnded(t *testing.T) {
	h := &History{open: new(catalog.Summary)}
	want := func(when string, endedByMs int64, height uint64) {
		t.Helper()
		if got := h.AwaitedHeight(endedByMs); got != height {
			t.Errorf("%s it awaits block %d, want %d", when, got, height)
		}
	}
	want("with no archive", 0, 0)
	h.archive = new(archive.Archive)
	want("with nothing archived", 0, 65)
	h.indexed = 1
	h.extendSpanBy(100, nil)
	h.extendSpanBy(200, []catalog.Topic{{Service: "pay"}})
	want("with an old empty block and a new call", 199, 0)
	want("once the call is old", 200, 129)
}
