package hindsight

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/wire/attest"
)

// Promise 1: the ledger has passed that height by the time its witness answers.
func TestALateProofOfAnotherBlockStopsANodeUntilAVouch(t *testing.T) {
	onMachine(t, func(m *machine) {
		restart := func() *Search {
			m.disk = m.disk.CrashClone(vfs.CrashCloneCfg{})
			search, err := Open(m.disk, "/", attest.NewVerifiers(), nil)
			m.check(err)
			return search
		}
		own := Chain{Tip: m.tip, Began: 5, Block: func(_ context.Context, height uint64) (*ledgerv1.Block, error) {
			return &ledgerv1.Block{Height: height, Statements: [][]byte{[]byte("its own")}}, nil
		}}
		for _, height := range []uint64{5, 9, 6} {
			proof, err := restart().Compare(m.t.Context(), own, "bank", m.block(height, ago(time.Second)))
			if (proof != nil) != (height == 9) || errors.Is(err, ErrRival) != (height == 6) {
				m.t.Errorf("block %d gave %v, %v", height, proof, err)
			}
		}
		own.Began = own.Height
		for range 2 {
			if err := restart().CheckRival(m.t.Context(), own); !errors.Is(err, ErrRival) {
				m.t.Errorf("after a restart: %v", err)
			}
		}
		m.vouch()
		m.check(restart().CheckRival(m.t.Context(), own))
	})
}

func TestAnAcceptedLossLeavesAMembersProof(t *testing.T) {
	for source, stays := range map[string]bool{
		"node bank.node0": true, PassedOn + "port.node1": false, sighting.Gateway: false,
	} {
		for _, justNow := range []bool{true, false} {
			onMachine(t, func(m *machine) {
				open := func() *Search {
					search, err := Open(m.disk, "/", attest.NewVerifiers(), nil)
					m.check(err)
					return search
				}
				after := generation.Generation{Lossy: justNow}
				if !justNow {
					after.LostBeforeMs = time.Now().Add(-time.Second).UnixMilli()
				}
				m.check(open().Keep(source, m.block(9, ago(2*time.Second))))
				m.check(RecordLosses(m.disk, "/", after))
				if kept := open().Kept(m.tip) != nil; kept != stays {
					m.t.Errorf("in generation %+v the proof of %s is kept: %t", after, source, kept)
				}
				if open().Check(m.tip, source, m.block(9, ago(0))) == nil {
					m.t.Errorf("%s is not heard with a block from after the loss", source)
				}
			})
		}
	}
}

func TestAGatewaysLaterBlockCountsThoughTheFirstAfterALossCannotBeRead(t *testing.T) {
	onMachine(t, func(m *machine) {
		search, err := Open(m.disk, "/", attest.NewVerifiers(), nil)
		m.check(err)
		own := Chain{Tip: m.tip, Block: func(context.Context, uint64) (*ledgerv1.Block, error) {
			return nil, errors.New("the archive is away")
		}}
		own.Generation = generation.Generation{Number: 1, Height: 1, Lossy: true}
		later := m.block(9, ago(time.Second))
		if proof, _ := search.Compare(m.t.Context(), own, sighting.Gateway, later); proof == nil {
			m.t.Error("it is passed over")
		}
	})
}
