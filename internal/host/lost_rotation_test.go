package host_test

import (
	"errors"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/host"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/testkit/ledgertest"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// rottenDisk has the only copy of each block, and one of them is damaged.
type rottenDisk struct {
	*ledgertest.Memory
	damaged uint64
}

func (d rottenDisk) Block(height uint64) (*ledgerv1.Block, error) {
	if !d.IsIntact(height) {
		return nil, store.ErrCorrupt
	}
	return d.Memory.Block(height)
}

func (d rottenDisk) IsIntact(height uint64) bool  { return height != d.damaged }
func (rottenDisk) View(use func(kv.Reader)) error { use(kv.Memory{}); return nil }
func (rottenDisk) First() uint64                  { return 1 }
func (rottenDisk) Lacking(uint64) uint64          { return 1 << 62 }
func (rottenDisk) Refill([]*ledgerv1.Block) error { return nil }
func (rottenDisk) Replace(*ledgerv1.Block) error  { return errors.ErrUnsupported }

func TestARotationCanBeProvedToAPeerThoughItsBlockIsLost(t *testing.T) {
	f := newFixture(t)
	rotate := txn.Op{Kind: txn.Admin, Body: registry.Change{Rotate: new(f.NextRoot())}.Encode()}
	batch := txn.Batch{Session: ledgertest.NewSession(f.world.Admin), Sequence: 1, Ops: []txn.Op{rotate}}
	f.Host.Offer(batch.Sign(txn.Target{Network: f.world.Network, Ledger: f.world.Ledger}, f.world.Admin), "")
	f.Step()
	rotated := f.height()
	f.Step()
	proofs := func() int {
		for ; ; time.Sleep(10 * time.Millisecond) { // The node refuses while it searches for a copy.
			response, err := f.relay.Rotations(f.ctx, &ledgerv1.RotationsRequest{Since: f.Root().Encode()})
			if f.must(f.ctx.Err()); err == nil {
				return len(response.GetRotations())
			}
		}
	}
	if proofs() != 1 {
		t.Fatal("the rotation cannot be proved with its block")
	}

	f.Stop()
	f.Configure = func(config *host.Config) { config.Blocks = rottenDisk{f.Memory, rotated} }
	f.Start()
	var wrong error
	if proofs() == 0 {
		wrong = errors.New("nothing leads from the root that the peer holds to the present one")
	}
	openbug.Shows(t, "A route stays shut if every copy of a rotation's block is lost", wrong)
}
