package comet_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/storage/archive"
)

// giveArchive gives a node one in a directory.
func giveArchive(t *testing.T, cfg *comet.Config, dir string, offSite bool) {
	giveArchiveAt(t, cfg, archive.Config{Dir: dir}, offSite)
}

func giveArchiveAt(t *testing.T, cfg *comet.Config, place archive.Config, offSite bool) {
	place.Network, place.Ledger, place.Key = cfg.Network, cfg.Ledger, cfg.Key
	for _, node := range cfg.Nodes {
		place.Nodes = append(place.Nodes, node.Key)
	}
	opened, err := archive.Open(place)
	if err != nil {
		t.Fatal(err)
	}
	cfg.History.Archive, cfg.History.Place, cfg.History.OffSite = opened, place.Dir, offSite
}

func TestAPowerCutDuringAMoveHaltsNoLedger(t *testing.T) {
	t.Parallel()
	for _, offSite := range []bool{true, false} {
		for _, blocks := range []int{1, 2} {
			t.Run(fmt.Sprint("off-site ", offSite, ", blocks ", blocks), func(t *testing.T) {
				cutPowerDuringAMove(t, offSite, blocks)
			})
		}
	}
}

// cutPowerDuringAMove takes the attestations of the last blocks from every node. A witness knows of the last.
func cutPowerDuringAMove(t *testing.T, offSite bool, blocks int) {
	var disks, cut [4]*vfs.MemFS
	var first, last int64
	dir, hasMoved := t.TempDir(), false
	witness := hindsight.Source{
		Name: "the archive", Of: hindsight.Witness{Role: hindsight.Archive, Name: "archive", Quorum: 1},
		Ask: func(_ context.Context, tip hindsight.Tip) ([][]byte, error) {
			if int64(tip.Height) < last {
				return nil, sighting.ErrOldData
			}
			return nil, nil
		},
	}
	s := newSwitchboard(t, len(disks), func(node int, cfg *comet.Config) {
		if disks[node] == nil {
			disks[node] = vfs.NewCrashableMem()
		}
		cfg.Disk, cfg.Watermark, cfg.DataDir = disks[node], "/watermark", "/data"
		if giveArchive(t, cfg, dir, offSite || !hasMoved); hasMoved {
			cfg.Sources = hindsight.Fixed(hindsight.Proceeding(), witness)
		}
	})
	s.settle()
	var drafted time.Time
	s.drop(func(p *comet.Packet) bool {
		if first == 0 && s.draftsNewCall(p) {
			first, last, drafted = p.Height(), p.Height()+int64(blocks)-1, time.Now()
		}
		if first == 0 || p.Kind() != "signature" || p.Height() < first {
			return false
		} else if p.Height() < last {
			return time.Since(drafted) < time.Second // By then the block is stored without its attestation.
		} else if cut[p.From] == nil {
			cut[p.From] = disks[p.From].CrashClone(vfs.CrashCloneCfg{})
		}
		return true
	})
	call := s.nextCall()
	s.submitAs(s.gatewayKey(), 0, call)
	s.await("each node signs the last block", func() bool { return !slices.Contains(cut[:], nil) })
	s.stop(s.all()...)
	s.heal()
	disks, dir, hasMoved = cut, t.TempDir(), true
	s.start(s.all()...)
	s.resend(0, call)
	s.audit(0, s.save(1))
}
