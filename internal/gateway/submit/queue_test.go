package submit

import (
	"context"
	"crypto/rand"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/txn"
)

func sends(service string, count, payloadBytes int) []Entry {
	entries := make([]Entry, count)
	for i := range entries {
		entries[i].Op = txn.Op{
			Kind: txn.Send, Service: service, Key: rand.Text(), Peer: contract.Address{Ledger: "b", Service: "s"},
			Body: make([]byte, payloadBytes),
		}
	}
	return entries
}

func newSubmitter(ledger Mempool, limits Limits) *Submitter {
	s := New(Config{Ledger: ledger, Key: identity.NewKey(), Limits: limits, Logger: slog.New(slog.DiscardHandler)})
	s.Fit(MaxBatchOps, maxBatchBytes)
	return s
}

func TestEachServiceGetsHalfOfWhatIsFreeR8(t *testing.T) {
	size := sends("a", 1, 1000)[0].Op.MaxSize()
	for name, limits := range map[string]Limits{
		"calls": {Calls: 64, Bytes: 1 << 30}, "bytes": {Calls: 1 << 20, Bytes: 64 * size},
	} {
		s, box := newSubmitter(nil, limits), NewMailbox(new(Usage))
		for i, want := range []int{32, 16, 8, 4, 2, 1, 1, 0} {
			if got := 100 - s.Add(NewMailbox(new(Usage)), 0, sends(string(rune('a'+i)), 100, 1000)); got != want {
				t.Errorf("%s: service %d got %d, want %d", name, i, got, want)
			}
		}
		s.fail(s.queue.holding.tickets, s.admission.full, s.metrics.unknown)
		if held := s.admission.held; held != (Usage{}) || s.Add(box, 0, sends("a", 32, 1000)) != 0 {
			t.Errorf("%s: %+v is held after every answer", name, held)
		}
	}
}

func TestAServiceLeavesRoomForOthersOfItsTokenR8(t *testing.T) {
	s, box := newSubmitter(nil, Limits{Calls: 64, Bytes: 1 << 30}), NewMailbox(new(Usage))
	for i, want := range []int{32, 16, 8, 0} {
		if got := 100 - s.Add(box, 0, sends(string(rune('a'+i)), 100, 1000)); got != want {
			t.Errorf("service %d got %d, want %d", i, got, want)
		}
	}
}

// plannedLedger admits batches after a delay, and cuts a block each second of a test's fake time.
type plannedLedger struct {
	start    time.Time
	delay    time.Duration
	reject   bool
	shuns    int
	next     uint64
	arrivals []time.Duration
	sessions map[txn.Session]bool
}

func (l *plannedLedger) Move() {}
func (l *plannedLedger) Shun() { l.shuns++ }

func (l *plannedLedger) SubmitWithin(
	_ context.Context, _ time.Duration, req *ledgerv1.SubmitRequest,
) (*ledgerv1.SubmitResponse, error) {
	time.Sleep(l.delay)
	defer time.Sleep(l.delay)
	now := time.Since(l.start)
	for _, raw := range req.Transactions {
		tx, err := txn.Parse(txn.Target{}, raw)
		if err != nil {
			return nil, err
		}
		if l.sessions[tx.Batch.Session] = true; l.reject {
			return &ledgerv1.SubmitResponse{Admission: ledgerv1.Admission_ADMISSION_INVALID}, nil
		}
		if tx.Batch.Sequence == l.next {
			l.next++
			for range tx.Batch.Ops {
				l.arrivals = append(l.arrivals, now)
			}
		}
	}
	cut := time.Second - now%time.Second
	return &ledgerv1.SubmitResponse{
		Admission: ledgerv1.Admission_ADMISSION_ACCEPTED, NextSequence: l.next, WaitingSequence: l.next,
		CutsInUs: []int64{cut.Microseconds(), (cut + time.Second).Microseconds()},
	}, nil
}

func runSubmitter(t *testing.T, l *plannedLedger) *Submitter {
	l.start, l.next, l.sessions = time.Now(), 1, map[txn.Session]bool{}
	s := newSubmitter(l, LimitsFor(1<<20, 1<<30, time.Second, 0))
	go s.Run(t.Context())
	return s
}

func TestHoldingCostsNoCallItsBlock(t *testing.T) {
	for _, delay := range []time.Duration{100 * time.Microsecond, 20 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			const blocks, gap = 5, 1200 * time.Microsecond
			l := &plannedLedger{delay: delay}
			s, box := runSubmitter(t, l), NewMailbox(new(Usage))
			var sent []time.Duration
			for ; time.Since(l.start) < blocks*time.Second; time.Sleep(gap) {
				sent = append(sent, time.Since(l.start))
				s.Add(box, 0, sends("a", 1, 100))
			}
			time.Sleep(2*time.Second + gap)
			synctest.Wait()
			if len(l.arrivals) != len(sent) {
				t.Fatalf("%d of %d calls arrived", len(l.arrivals), len(sent))
			}
			for i, at := range sent {
				// Without holding, a call would still wait for the round trip in progress, and then travel.
				if unheld := at + 3*delay; l.arrivals[i]/time.Second > unheld/time.Second {
					t.Fatalf("delay %v: the call of %v arrived at %v", delay, at, l.arrivals[i])
				}
			}
			if batches := l.next - 1; batches > 15*blocks {
				t.Errorf("delay %v: %d batches for %d blocks", delay, batches, blocks)
			}
		})
	}
}

func TestRejectedSessionLeavesItsCallsUnknown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &plannedLedger{reject: true}
		s := runSubmitter(t, l)
		for range 2 {
			box := NewMailbox(new(Usage))
			s.Add(box, 0, sends("a", 1, 100))
			if r := box.Collect(t.Context(), 1)[0]; r.Fate() != ferryv1.Fate_FATE_UNKNOWN {
				t.Errorf("reply %+v", r)
			}
		}
		if held := s.admission.held; held.calls != 0 || len(l.sessions) != 2 {
			t.Errorf("%d calls are held, after %d sessions", held.calls, len(l.sessions))
		}
	})
}

func TestANodeIsShunnedWhenBlocksPassWithoutTheBatchesThatItTook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &plannedLedger{}
		s := runSubmitter(t, l)
		s.Add(NewMailbox(new(Usage)), 0, sends("a", 1, 100))
		// The first may be a faulty proposer's.
		for height, want := range []int{0, 1} {
			time.Sleep(time.Second)
			if err := s.Settle(&ledgerv1.Block{Height: uint64(height + 1)}, nil); err != nil {
				t.Fatal(err)
			}
			if synctest.Wait(); l.shuns != want {
				t.Errorf("after block %d, %d nodes were shunned", height+1, l.shuns)
			}
		}
	})
}
