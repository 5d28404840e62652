package offsite

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/wire/attest"
)

// validator is one machine of a fenced ledger.
type validator struct {
	*Keeper
	h       *history
	seat    Seat
	state   *Openings
	stopped bool
}

// validator starts one with a state of its own. It is a spare if the seat is negative.
func (h *history) validator(seat int) *validator {
	v := &validator{h: h, seat: Seat{Root: h.root}, state: &Openings{Disk: vfs.Default, Dir: h.TempDir()}}
	if seat >= 0 {
		v.seat.Key = h.keys[seat]
	}
	return v.restart(*h.Site)
}

// restart goes through a whole start.
func (v *validator) restart(at Site) *validator {
	v.boot(at).Started()
	return v
}

// boot begins a start.
func (v *validator) boot(at Site) *validator {
	departure, err := Depart(at, v.h.generation, true, v.state)
	v.h.must(err)
	v.stopped = false
	v.Keeper = NewKeeper(Config{
		Site: at, Generation: v.h.generation, Store: v.h.blocks, Verifiers: attest.NewVerifiers(), OffSite: true,
		Departure: departure, Stopped: func(*Stop) { v.stopped = true }, Trouble: func(string) {},
		Marked: v.h.blocks.Height(), Archived: v.h.blocks.Height, Logger: slog.New(slog.DiscardHandler),
		Metrics: NewMetrics(prometheus.NewRegistry()),
	})
	v.Fence(v.seat)
	return v
}

// twin is a copy of the machine.
func (v *validator) twin() *validator {
	other := &validator{h: v.h, seat: v.seat, state: &Openings{Disk: vfs.Default, Dir: v.h.TempDir()}}
	v.h.must(os.CopyFS(other.state.Dir, os.DirFS(v.state.Dir)))
	return other.restart(*v.Site)
}

// sign returns nil if the validator may sign a block, which a version tells from others of its height.
func (v *validator) sign(height uint64, version byte) error {
	record := &ledgerv1.Block{Height: height, Statements: [][]byte{{version}}}
	return v.put(v.h.Context(), v.seat, Block{Record: record, Writes: [][]byte{{}}, Fenced: true})
}

func (h *history) want(what string, got, want error) {
	h.Helper()
	if !errors.Is(got, want) {
		h.Errorf("%s gave %v, want %v", what, got, want)
	}
}

func (h *history) stop() Stopped {
	done, err := h.Stop(h.Context(), h.generation, identity.NewKey(), "a test")
	h.must(err)
	return done
}

// siteAt is another archive of the same ledger.
func (h *history) siteAt(dir string) Site {
	place, err := h.Archive().At(dir)
	h.must(err)
	site := *h.Site
	site.Recovery = place.Recovery()
	return site
}

func TestWhoeverHasStoppedAGenerationReadsEveryBlockThatIsEverSigned(t *testing.T) {
	seed := rand.Uint64()
	t.Log("seed", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	for range 20 {
		h, signed := newHistory(t), make([]uint64, 4)
		var signing sync.WaitGroup
		for seat := range signed {
			v, late := h.validator(seat), time.Duration(random.IntN(20))*time.Millisecond
			signing.Go(func() {
				var err error
				for time.Sleep(late); err == nil && signed[seat] < folderBlocks-1; {
					if err = v.sign(signed[seat]+1, 0); err == nil {
						signed[seat]++
					}
				}
				h.want("the last block", cmp.Or(err, ErrStopped), ErrStopped)
			})
		}
		time.Sleep(time.Duration(random.IntN(60)) * time.Millisecond)
		h.stop()
		read, err := h.numbered(t.Context(), h.blocksPrefix(0))
		h.must(err)
		signing.Wait()
		for seat, last := range signed {
			isOwn := func(o archive.Object) bool { return tagIn(o) == tagOf(h.keys[seat]) }
			if last > 0 && !slices.ContainsFunc(read[last], isOwn) {
				t.Fatalf("seat %d has signed block %d, which the recovery has not read", seat, last)
			}
		}
	}
}

func TestTheGateIsReadAfterTheCopyIsWritten(t *testing.T) {
	h := newHistory(t)
	v := h.validator(0)
	h.must(v.sign(1, 0))
	h.stop()
	h.want("a block after the stop", v.sign(2, 0), ErrStopped)
	_, err := h.getBlock(t.Context(), archive.Object{Name: h.blockName(tagOf(h.keys[0]), 2)}, 2)
	h.want("a read of its copy", err, nil)
}

func TestAStopReachesLaterSeatsAndSparesAndNoOtherGeneration(t *testing.T) {
	h := newHistory(t)
	first := h.validator(0)
	h.must(first.sign(1, 0))
	if done := h.stop(); done.Seats != 1 || done.Covers(h.root) {
		t.Errorf("the stop reached %+v", done)
	}
	h.want("a seat that had no gate", h.validator(1).sign(1, 0), ErrStopped)
	for _, v := range []*validator{first, h.validator(-1)} {
		if h.want("a denial", v.CheckCurrent(t.Context()), ErrStopped); !v.stopped {
			t.Error("the node was not told")
		}
	}
	h.want("pruning", first.prune(t.Context(), 1), ErrStopped)
	h.generation.Number, h.generation.Height = 1, 1
	h.want("the next generation", first.restart(*h.Site).sign(3, 0), nil)
}

func TestATwinNeitherSignsNorDeniesEvenOnceCopiesArePruned(t *testing.T) {
	h := newHistory(t)
	v := h.validator(0)
	h.must(v.CheckCurrent(t.Context()))
	behind := h.rival()
	twin, spare := v.twin(), behind.validator(-1)
	twin.h = behind
	twin.restart(*h.Site)
	h.must(errors.Join(v.sign(1, 0), v.sign(1, 0), v.CheckCurrent(t.Context()),
		h.validator(1).sign(1, 0), h.validator(2).sign(1, 0)))
	h.want("the twin's denial", twin.CheckCurrent(t.Context()), errOvertaken)
	h.want("the spare's denial", spare.CheckCurrent(t.Context()), errOvertaken)
	h.want("another block 1", twin.sign(1, 1), archive.ErrTaken)

	for range 3 {
		h.add("true", 0)
	}
	v.owners, _ = h.readOwners(t.Context(), h.root)
	h.must(v.prune(t.Context(), 3))
	h.want("a denial after pruning", twin.restart(*h.Site).CheckCurrent(t.Context()), errOvertaken)
	h.want("another block 1 after pruning", twin.sign(1, 1), errOvertaken)
}

func TestNoStartTakesAnEmptiedArchiveForANewOne(t *testing.T) {
	h := newHistory(t)
	v := h.validator(0)
	h.must(errors.Join(v.sign(1, 0), v.CheckCurrent(t.Context()), v.boot(*h.Site).CheckStart(t.Context(), 1)))
	emptied := filepath.Join(h.dir, "port.recovery")
	h.must(errors.Join(os.RemoveAll(emptied), os.Mkdir(emptied, 0o700)))
	h.want("a block", v.sign(2, 0), errNoGate)
	h.want("a start", v.restart(*h.Site).CheckStart(t.Context(), 2), errNoGate)
	h.want("a block after it", v.sign(2, 0), errNoGate)

	if v.restart(h.siteAt(t.TempDir())).CheckStart(t.Context(), 2) == nil {
		t.Error("a new place stands in for the members")
	}
	h.want("a block at a new place", v.sign(2, 0), nil)
}

func TestAStartGoesByNoArchiveWithWhichNoneHasEnded(t *testing.T) {
	h, replica := newHistory(t), t.TempDir()
	var all []*validator
	for seat := range 3 {
		all = append(all, h.validator(seat))
		h.must(errors.Join(all[seat].sign(1, 0), all[seat].CheckCurrent(t.Context())))
	}
	all = append(all, h.validator(-1))
	starts := func(what string, at Site, want error) {
		for _, v := range all {
			h.want(what, v.boot(at).CheckStart(t.Context(), 1), want)
		}
	}
	starts("a start", *h.Site, nil)

	h.must(os.CopyFS(replica, os.DirFS(h.dir)))
	starts("a start with a replica", h.siteAt(replica), errNewPlace)
	starts("another", h.siteAt(replica), errNewPlace)
	if found, err := h.siteAt(replica).Gates(t.Context(), h.generation); err != nil || found.Covers(h.root) {
		t.Errorf("a recovery would take the replica for the original: %+v, %v", found, err)
	}
	for _, v := range all[:3] {
		_, err := v.restart(h.siteAt(replica)).checkSeat(t.Context(), v.seat)
		h.must(err)
	}
	starts("a start after one has ended there", h.siteAt(replica), nil)

	h.generation.Number, h.generation.Height = 1, 1
	starts("the first start of a generation", h.siteAt(replica), errNewPlace)
}

func TestACopyThatIsStillStartingClosesNoGate(t *testing.T) {
	h := newHistory(t)
	v := h.validator(0)
	h.must(v.sign(1, 0))
	clone := v.twin().boot(h.siteAt(t.TempDir()))
	h.must(clone.CheckCurrent(t.Context()))
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	h.want("its block", clone.depart(ended), context.Canceled)
	h.want("the real node's block", v.sign(2, 0), nil)
}

func TestAValidatorThatHadTheWrongProgramSignsTheSameDecision(t *testing.T) {
	h := newHistory(t)
	v := h.validator(0)
	sign := func(decision string, result byte) error {
		return v.put(t.Context(), v.seat, Block{
			Record: &ledgerv1.Block{Height: 1, Statements: [][]byte{{result}}}, Writes: [][]byte{{}}, Fenced: true,
			Decided:   [][]byte{[]byte(decision)},
			IsDecided: func(other []byte) bool { return string(other) == decision },
		})
	}
	h.must(sign("decided", 0))
	h.want("another result", sign("decided", 1), nil)
	h.want("another decision", sign("a twin's", 2), archive.ErrTaken)
}

func TestAValidatorThatMovesClosesItsGate(t *testing.T) {
	h, next := newHistory(t), t.TempDir()
	var all []*validator
	for seat := range 3 {
		all = append(all, h.validator(seat))
		h.must(all[seat].sign(1, 0))
	}
	v, twin := all[0], all[0].twin()
	gates := func() Stopped {
		found, err := h.Gates(t.Context(), h.generation)
		h.must(err)
		return found
	}
	if h.must(v.restart(h.siteAt(next)).CheckCurrent(t.Context())); !gates().Covers(h.root) {
		t.Error("a node that has signed nothing elsewhere has closed its gate, as a rehearsal's would")
	}
	h.must(v.sign(2, 0))
	if found := gates(); found.Covers(h.root) || !slices.Equal(found.Elsewhere, []string{next}) {
		t.Errorf("the former place has %+v", found)
	}
	h.want("its twin's start", twin.CheckStart(t.Context(), 1), errMoved)
	h.want("its twin's block", twin.sign(3, 1), errMoved)
	h.want("a machine with no state", h.validator(0).sign(3, 1), errMoved)
	h.want("a move back", v.restart(*h.Site).sign(4, 0), nil)

	departure, err := Depart(*h.Site, h.generation, false, all[1].state)
	h.must(err)
	if finished, err := departure.Begin(t.Context()); !finished || !slices.Equal(gates().Elsewhere, []string{nowhere}) {
		t.Errorf("without off-site blocks, it has left %+v: %v", gates(), err)
	}
}

func TestNoMoveGetsPastAStop(t *testing.T) {
	h, next := newHistory(t), t.TempDir()
	v, cutOff := h.validator(0), h.validator(1)
	h.must(errors.Join(v.sign(1, 0), cutOff.sign(1, 0)))
	h.stop()
	h.want("a block at a new place", v.restart(h.siteAt(next)).sign(2, 0), ErrStopped)

	h.must(os.Rename(h.dir, h.dir+".away"))
	h.want("a block once the stop is out of reach", v.restart(h.siteAt(next)).sign(2, 0), ErrStopped)
	h.want("a node that has never seen it", cutOff.restart(h.siteAt(next)).sign(2, 0), nil)
	h.must(os.Rename(h.dir+".away", h.dir))
	h.want("its next start", cutOff.restart(h.siteAt(next)).sign(3, 0), ErrStopped)
}

func TestAValidatorThatGaveUpItsGateReturnsOnAnyMachineOnceItHasStarted(t *testing.T) {
	h := newHistory(t)
	v := h.validator(0)
	h.must(v.sign(1, 0))
	departure, err := Depart(*h.Site, h.generation, false, v.state)
	h.must(err)
	_, err = departure.Begin(t.Context())
	h.must(err)
	v.state = &Openings{Disk: vfs.Default, Dir: t.TempDir()}
	h.want("a start that goes by the gate", v.boot(*h.Site).CheckStart(t.Context(), 1), errMoved)
	h.want("a block before its start is over", v.sign(2, 0), errMoved)
	v.Started()
	h.want("a block after it", v.sign(2, 0), nil)
}

func TestASpareDeniesNothingBesideASlowSeatAndALiar(t *testing.T) {
	for slow := range 4 {
		for liar := range 4 {
			h := newHistory(t)
			spare := h.rival().validator(-1)
			h.must(h.validator(liar).sign(1, 0))
			h.want("a denial beside one copy", spare.CheckCurrent(t.Context()), nil)
			if slow == liar {
				continue
			}
			h.must(h.Remove(t.Context(), h.blockName(tagOf(h.keys[liar]), 1)))
			for seat := range 4 {
				if seat != slow && seat != liar {
					h.must(h.validator(seat).sign(1, 0))
				}
			}
			ctx, cancel := context.WithTimeout(t.Context(), followWithin/4)
			if spare.CheckCurrent(ctx) == nil {
				t.Errorf("it denies a block that all but seat %d have signed, and seat %d has not copied", slow, liar)
			}
			cancel()
		}
	}
}
