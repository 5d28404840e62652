package catchup

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	catchupv1 "tidewater.example/ferry/api/ferry/catchup/v1"
	"tidewater.example/ferry/api/ferry/catchup/v1/catchupv1connect"
)

// watched is a node that calls each before it gives a chunk.
type watched struct {
	service
	each func(first bool)
}

func (w watched) ReadState(
	ctx context.Context, request *catchupv1.ReadStateRequest,
) (*catchupv1.ReadStateResponse, error) {
	if !request.GetDigestOnly() {
		w.each(len(request.GetFrom()) == 0)
	}
	return w.service.ReadState(ctx, request)
}

func TestACopyGoesOnAfterARestart(t *testing.T) {
	t.Parallel()
	for damaged, want := range map[bool]int32{false: 1, true: 2} {
		nodes := newLedger(t, newChain(), 4)
		ctx, stop := context.WithCancel(t.Context())
		var chunks, beginnings atomic.Int32
		for _, node := range nodes[1:] {
			node.lie = func(honest service) catchupv1connect.CatchUpServiceHandler {
				return watched{honest, func(first bool) {
					if first {
						beginnings.Add(1)
					}
					if chunks.Add(1) == 3 {
						stop()
					}
				}}
			}
			node.restart()
		}
		advance(100, nodes[1:]...)
		// The third chunk is asked for only once the first is confirmed.
		if err := nodes[0].Level(ctx, 0); err == nil {
			t.Fatal("the copy was not interrupted")
		}
		stop()
		nodes[0].restart()
		fs, path := nodes[0].store.Scratch()
		if damaged {
			file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			must(t, err)
			_, err = file.WriteAt([]byte("damage"), 100)
			must(t, err)
			must(t, file.Close())
		}
		advance(110, nodes[1:]...)
		nodes[0].catchUp(0)
		nodes[0].check(110)
		if _, err := fs.Stat(path); beginnings.Load() != want || err == nil {
			t.Errorf("damaged %t: the copy began %d times, and its file gives %v", damaged, beginnings.Load(), err)
		}
	}
}
