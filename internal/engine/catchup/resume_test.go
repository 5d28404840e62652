package catchup

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	catchupv1 "tidewater.example/ferry/api/ferry/catchup/v1"
	"tidewater.example/ferry/api/ferry/catchup/v1/catchupv1connect"
	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/kv"
)

// withGroups has each block begin a group and end an earlier one, and add a permanent key.
func withGroups(state kv.Store, record *ledgerv1.Block) {
	head := func(height uint64) []byte {
		return binary.BigEndian.AppendUint32([]byte{kv.GroupTag, byte(height * 37)}, uint32(height))
	}
	height := record.GetHeight()
	state.Set(head(height), []byte{1})
	for member := range 20 {
		state.Set(fmt.Append(head(height), member), []byte("a member"))
	}
	if height > 50 {
		state.Delete(head(height - 50))
	}
	permanent := make([]byte, kv.PermanentKeyBytes)
	permanent[0], permanent[1] = kv.PermanentTag, byte(height*37)
	state.Set(permanent, []byte{byte(height)})
}

func (m *member) wholeState() []byte {
	export, err := m.store.Export(m.store.Height())
	must(m.t, err)
	defer export.Release()
	state, _, err := export.Chunk(nil, 1<<20)
	must(m.t, err)
	return state
}

// H5: all lose power every few chunks, and the ledger goes on in between. The first peer forges writes.
func TestACopyGoesOnAfterEveryNodeHasRestarted(t *testing.T) {
	t.Parallel()
	for _, logIsKept := range []bool{true, false} {
		c := newChain()
		c.modern, c.load = true, withGroups
		nodes, disk := newLedger(t, c, 4), vfs.NewCrashableMem()
		copier, peers := nodes[0], nodes[1:]
		copier.options.FS = disk
		copier.restart()
		advance(100, peers...)

		var left, beginnings atomic.Int32
		var cut atomic.Pointer[context.CancelFunc]
		for i, peer := range peers {
			peer.lie = func(honest service) catchupv1connect.CatchUpServiceHandler {
				var handler catchupv1connect.CatchUpServiceHandler = watched{honest, func(first bool) {
					if first {
						beginnings.Add(1)
					}
					if left.Add(-1) == 0 {
						(*cut.Load())()
					}
				}}
				if i == 0 {
					handler = forging{handler}
				}
				return handler
			}
		}
		cuts := 0
		for ; copier.store.Height() == 0 && cuts < 20; cuts++ {
			for _, peer := range peers {
				if peer.restart(); logIsKept && cuts > 0 {
					peer.store.KeepFor("the copier", 0)
				}
			}
			next := peers[0].store.Height() + 1
			advance(next+39, peers...)
			// A log is trimmed in the background, which a busy machine may put off.
			for !logIsKept && slices.ContainsFunc(peers, func(peer *member) bool {
				_, err := peer.store.Changes(next, 1, 1)
				return err == nil
			}) {
				advance(peers[0].store.Height()+1, peers...)
			}
			ctx, cancel := context.WithCancel(t.Context())
			cut.Store(&cancel)
			if left.Store(4); !logIsKept && cuts == 2 {
				left.Store(-1)
			}
			_ = copier.Level(ctx, 0)
			cancel()
			disk = disk.CrashClone(vfs.CrashCloneCfg{})
			copier.options.FS = disk
			copier.restart()
		}
		if began := int(beginnings.Load()); cuts < 3 || copier.store.Height() == 0 || (began == 1) != logIsKept {
			t.Fatalf("log kept %t: in %d runs the copy began %d times, and got to block %d", logIsKept, cuts, began,
				copier.store.Height())
		}
		copier.catchUp(0)
		copier.check(peers[0].store.Height())
		if !bytes.Equal(copier.wholeState(), peers[0].wholeState()) {
			t.Errorf("log kept %t: its state differs from its peers'", logIsKept)
		}
	}
}

// forging is a node that adds a write to every block.
type forging struct {
	catchupv1connect.CatchUpServiceHandler
}

func (f forging) ReadChanges(
	ctx context.Context, request *catchupv1.ReadChangesRequest,
) (*catchupv1.ReadChangesResponse, error) {
	response, err := f.CatchUpServiceHandler.ReadChanges(ctx, request)
	for _, change := range response.GetChanges() {
		change.Writes = append(change.Writes, 1, 1, 'z', 'z')
	}
	return response, err
}
