package store

import (
	"errors"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

func TestMendReplacesDamagedBlocksByRecordsOfAnotherSize(t *testing.T) {
	const height, lost, attestation = 60, 3, "signed by other validators"
	for name, options := range map[string]Options{"one run": {GenerationBytes: tiny}, "many": shortRuns(nil)} {
		t.Run(name, func(t *testing.T) {
			disk := closedAt(t, options, height, 0)
			s := mustOpen(t, "data", options.on(disk))
			first := s.history.all()[0]
			damaged := map[uint64]bool{2: true, lost: true, min(first.height.Load(), s.log.trimmed()): true}
			for h := range damaged {
				end, err := first.endOf(h)
				must(t, err)
				flipOn(t, disk, "data/"+historyName, int(8*end-1))
			}
			must(t, s.Mend(t.Context(), func(h uint64) *ledgerv1.Block {
				if h == lost {
					return nil
				}
				return recordAt(h, attestation)
			}))
			must(t, s.Close())

			s = mustOpen(t, "data", options.on(disk))
			defer s.Close()
			if s.Attested() != height {
				t.Fatalf("the history ends at block %d", s.Attested())
			}
			fill(t, s, height+5)
			for h := uint64(1); h <= s.Height(); h++ {
				record, err := s.Block(h)
				want := "signed"
				if damaged[h] {
					want = attestation
				}
				if h == lost && !errors.Is(err, ErrCorrupt) || h != lost && string(record.GetAttestation()) != want {
					t.Errorf("block %d is %v, %v", h, record, err)
				}
			}
		})
	}
}

func TestLaterBlocksCanBeReadDuringAMend(t *testing.T) {
	options := Options{GenerationBytes: tiny}
	disk := closedAt(t, options, 60, 0)
	s := mustOpen(t, "data", options.on(disk))
	defer s.Close()
	end, err := s.history.last().endOf(2)
	must(t, err)
	flipOn(t, disk, "data/"+historyName, int(8*end-1))
	must(t, s.Mend(t.Context(), func(h uint64) *ledgerv1.Block {
		if _, err := s.Block(h + 1); err != nil || s.Attested() <= h {
			return nil
		}
		return recordAt(h, "signed")
	}))
	_, err = s.Block(2)
	must(t, err)
}
