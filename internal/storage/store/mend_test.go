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

func TestABlockIsIntactUnlessABitOfItIsWrongOrItIsAHole(t *testing.T) {
	const height = 60
	options := Options{GenerationBytes: tiny}
	disk := closedAt(t, options, height, 0)
	s := mustOpen(t, "data", options.on(disk))
	defer s.Close()
	large := &ledgerv1.Block{Height: height + 1, Outcomes: noise(1, 3*pieceBytes), Attestation: []byte("signed")}
	s.Begin().Seal()
	must(t, errors.Join(s.Commit(large), s.Attest(large)))
	for _, h := range []uint64{2, large.Height} {
		start, end, _, err := s.history.last().locate(h)
		must(t, err)
		for _, at := range []int64{start, start + frameHeaderBytes, (start + end) / 2, end - 1} {
			before := s.IsIntact(h)
			flipOn(t, disk, "data/"+historyName, int(8*at))
			if !before || s.IsIntact(h) {
				t.Errorf("block %d is intact before (%v) or after a change to its byte %d", h, before, at-start)
			}
			flipOn(t, disk, "data/"+historyName, int(8*at))
		}
	}
	end, err := s.history.last().endOf(2)
	must(t, err)
	flipOn(t, disk, "data/"+historyName, int(8*end-1))
	must(t, s.Mend(t.Context(), func(uint64) *ledgerv1.Block { return nil }))
	if s.IsIntact(2) || s.IsIntact(large.Height+1) {
		t.Error("a hole is intact, or a block that is yet to come")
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
