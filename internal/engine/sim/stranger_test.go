package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/store/disktest"
	"tidewater.example/ferry/internal/wire/txn"
)

// R11: a block that was written ahead can still be lost, and never comes back in place of one that was signed.
func TestABlockWrittenAheadCanBeReplaced(t *testing.T) {
	for _, earlier := range []int{0, 2} {
		disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
		f := newFixture(t)
		f.inMemory(disk)
		must(t, f.mustOpen().close()) // With no earlier block, the written one is then the first of its file.
		c := f.mustOpen()
		for range earlier {
			advance(t, c)
		}
		f.offer(c, f.gateway, send("lost"))
		c.cut(time.Now())
		_, err := c.writeAhead(0)
		must(t, err)
		if blocks, _ := c.reorg(1, 1, random); blocks != 1 {
			t.Fatal("the written block could not be discarded")
		}
		f.offer(c, f.gateway, send("kept"))
		signed := advance(t, c)
		f.inMemory(disktest.PowerCut(disk, random))
		must(t, c.close())

		c = f.mustOpen()
		if lost, kept := savedAt(c, "lost"), savedAt(c, "kept"); lost != 0 || kept != signed.GetHeight() {
			t.Errorf("after a power cut the calls are saved at %d and %d, want 0 and %d", lost, kept,
				signed.GetHeight())
		}
		must(t, c.close())
	}
}

func TestALedgerWithoutAssistanceTellsNoPlanAndWorksNoBlockAhead(t *testing.T) {
	f := newFixture(t)
	f.Assist = false
	c := f.mustOpen()
	if c.lastSteps = aheadFromSteps; c.workAhead(time.Now().Add(time.Second)) {
		t.Error("it worked ahead")
	}
	must(t, c.close())

	s := f.serve()
	batch := txn.Batch{
		Session: txn.Session{Signer: identity.Public(f.gateway)}, Sequence: 1, Ops: []txn.Op{send("key")},
	}
	signed := batch.Sign(txn.Target{Network: f.Network, Ledger: f.Ledger}, f.gateway)
	response, err := s.Submit(t.Context(), &ledgerv1.SubmitRequest{Transactions: [][]byte{signed}})
	if must(t, err); len(response.GetCutsInUs()) != 0 {
		t.Errorf("it plans cuts in %v µs", response.GetCutsInUs())
	}
	s.follow(t, 2, func(b *ledgerv1.Block) bool {
		if early := time.Until(time.UnixMicro(b.GetCutUnixUs()).Add(f.Finality)); early > 0 {
			t.Errorf("block %d was published %v early", b.GetHeight(), early)
		}
		return b.GetHeight() == 5
	})
}
