package offsite

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/catchup"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/wire/route"
)

// copyFalsely has a key leave something that is no block of the ledger, in one of several ways.
func (h *history) copyFalsely(random *rand.Rand, height uint64) {
	strangers, other := newValidators()
	key, record := h.keys[0], &ledgerv1.Block{Height: height, TimeUnixMs: random.Int64()}
	if random.IntN(2) == 0 {
		key = strangers[0]
	}
	record.Attestation = [][]byte{nil, catchup.Note(h.root, nil), catchup.Note(other, nil)}[random.IntN(3)]
	if random.IntN(4) == 0 {
		h.must(h.PutUnder(h.Context(), h.blockName(tagOf(key), height), route.Hash{1}, []byte("under another key")))
	} else {
		h.must(h.putBlock(h.Context(), key, Block{Record: record, Writes: [][]byte{{}}}))
	}
}

func (h *history) removeCopies(height uint64) {
	paths, _ := filepath.Glob(filepath.Join(h.dir, "port.recovery", h.blockName("*", height)))
	for _, path := range paths {
		h.must(os.Remove(path))
	}
}

// Each archive has rotations, a pruned beginning, and one validator that lies wherever it likes.
func TestAStartFindsEveryLaterBlockAndNoLiarHoldsItUp(t *testing.T) {
	seed := rand.Uint64()
	t.Log("seed", seed)
	for round := range uint64(30) {
		random, h := rand.New(rand.NewPCG(seed, round)), newHistory(t)
		h.Gapless = true
		rootAfter := []route.TrustRoot{h.root}
		for range 4 + random.IntN(8) {
			if h.last != nil && random.IntN(4) == 0 {
				h.rotate()
			} else {
				h.addMany(1)
			}
			rootAfter = append(rootAfter, h.root)
		}
		last := h.last.GetHeight()
		pruned := random.Uint64N(last - 1)
		// Only their gates show that validators who have yet to sign anything write here.
		if isFenced := random.IntN(2) == 0 || !h.root.Equal(rootAfter[last-1]); isFenced {
			for seat := range h.keys {
				h.must(h.validator(seat).CheckCurrent(t.Context()))
			}
			h.must(h.raiseFloors(t.Context(), pruned+1))
		}
		for height := range pruned {
			h.removeCopies(height + 1)
		}
		for range 4 {
			h.copyFalsely(random, last+1+[]uint64{0, 0, 1, 2, 1000}[random.IntN(5)])
		}
		for height, root := range rootAfter {
			later, err := h.read(root).Later(uint64(height), h.generation)
			if isLast := uint64(height) == last; isLast != (later == 0 && err == nil) || later > last {
				t.Fatalf("in round %d, with %d blocks, after block %d comes %d: %v", round, last, height, later, err)
			}
		}
	}
}

// A validator that is down prunes nothing from its own store, so the data's last block may outlast the next ones.
func TestTheGatesFloorsShowThatLaterBlocksWerePruned(t *testing.T) {
	h := newHistory(t)
	h.Gapless = true
	first := h.root
	for seat := range h.keys {
		h.must(h.validator(seat).CheckCurrent(t.Context()))
	}
	h.addMany(3)
	h.rotate()
	h.addMany(3)
	h.must(h.raiseFloors(t.Context(), 6))
	h.removeCopies(4)
	h.removeCopies(5)
	if later, err := h.read(first).Later(3, h.generation); later == 0 && err == nil {
		t.Error("block 3 passes for the last")
	}
}

func TestWhatOneStoreAloneHasHoldsUpNoStart(t *testing.T) {
	l := newSpreadLedger(t)
	for _, v := range l.all {
		l.must(v.CheckCurrent(t.Context()))
	}
	liar, _ := newValidators()
	made := folder{l.all[0].Site, generation.Generation{Number: 1, Height: 1}}
	l.must(made.putBlock(t.Context(), liar[0], Block{Record: &ledgerv1.Block{Height: 9}}))
	// This folder cannot be listed, so a node that looked there would fail.
	far := filepath.Join(l.dirs[0], "port.recovery/g0/b0000000007")
	l.must(errors.Join(os.MkdirAll(filepath.Dir(far), 0o700), os.WriteFile(far, nil, 0o600)))
	l.must(os.Rename(l.dirs[1], l.dirs[1]+".away"))
	l.Site = l.all[2].Site
	l.Gapless = true
	if later, err := l.read(l.root).Later(0, l.generation); later != 0 || err != nil {
		t.Errorf("the later block is %d: %v", later, err)
	}
	l.must(os.Rename(l.dirs[1]+".away", l.dirs[1]))
	l.must(made.everywhere().Announce(t.Context(), made.generation))
	if _, err := l.read(l.root).Later(0, l.generation); !errors.Is(err, ErrWhichGeneration) {
		t.Errorf("once a recovery has announced that generation, it gives %v", err)
	}
}

func TestEveryNodeFindsARivalThatOnlySeveralStoresProve(t *testing.T) {
	l := newSpreadLedger(t)
	l.add("true", 0)
	copied := catchup.Alias(l.last)
	copied.Attestation = catchup.Note(l.root, nil)
	for _, v := range l.all[1:] {
		l.must(v.put(t.Context(), v.seat, Block{Record: copied, Writes: [][]byte{{}}, Fenced: true}))
	}
	for seat, v := range l.all {
		var found bool
		v.config.Rival = func(uint64) { found = true }
		rival := &ledgerv1.Block{Height: 1, TimeUnixMs: copied.GetTimeUnixMs() + 1}
		if err := v.checkUnrivalled(t.Context(), v.seat, rival); err == nil || !found {
			t.Errorf("seat %d has found no rival: %v", seat, err)
		}
	}
}

func TestTheLastCopiesOfStoppedValidatorsAreNoHistory(t *testing.T) {
	h := newHistory(t)
	old := h.rival()
	h.addMany(2)
	old.addMany(2)
	old.stop()
	h.recover()
	h.must(h.DeclareWhole(t.Context(), h.generation))
	h.add("restored", 4)
	old.afterMs = 1 << 20
	old.add("begun", 4)
	h.wantRebuilt(nil, 0, "restored")
	old.add("so that one was attested", 4)
	if _, err := h.rebuild(h.read(h.root)); !errors.Is(err, ErrWhichGeneration) {
		t.Errorf("beside validators that went on, a rebuild gave %v", err)
	}
}

func TestOneKeysNoteDoesNotShowThatBlocksWereCopiedFirst(t *testing.T) {
	h := newHistory(t)
	h.add("only", 0)
	logged, err := h.blocks.Changes(1, 1, 1)
	h.must(err)
	attested := Block{Record: h.last, Writes: [][]byte{logged[0].Writes}}
	noted := attested
	noted.Record = catchup.Alias(h.last)
	noted.Record.Attestation = catchup.Note(h.root, nil)
	h.must(errors.Join(h.putBlock(t.Context(), h.keys[0], attested), h.putBlock(t.Context(), h.keys[1], noted),
		h.putBlock(t.Context(), identity.NewKey(), noted)))
	if done, err := h.rebuild(h.read(h.root)); err != nil || !errors.Is(done.Doubt, ErrNotOffSite) {
		t.Errorf("rebuilt %+v: %v", done, err)
	}
}

// Promise 1: the machine was put back, and has decided another block than the one that saved a call.
func TestANodeThatHasBegunARivalBlockDeniesNoCall(t *testing.T) {
	h := newHistory(t)
	v := h.validator(0)
	h.must(v.CheckCurrent(t.Context()))
	putBack := v.twin()
	h.must(v.sign(1, 0))
	h.want("its block", putBack.sign(1, 1), archive.ErrTaken)
	h.want("its denial", putBack.CheckCurrent(t.Context()), errOvertaken)
	h.want("the real node's denial", v.CheckCurrent(t.Context()), nil)
}
