package turn

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestBinariesTogetherStayWithinTheRoom(t *testing.T) {
	dir := t.TempDir()
	var running atomic.Int64
	var tests sync.WaitGroup
	for i := range 12 {
		tests.Go(func() {
			t.Run("network", func(t *testing.T) {
				weight := 3 + i%4
				newTurns(dir, 10, time.Hour).wait(t, weight)
				if now := running.Add(int64(weight)); now > 10 {
					t.Errorf("%d processes run in a room for 10", now)
				}
				time.Sleep(20 * time.Millisecond)
				running.Add(-int64(weight))
			})
		})
	}
	tests.Wait()
}

func TestATestWithATurnNeverWaitsAgain(t *testing.T) {
	ts := newTurns(t.TempDir(), 10, time.Hour)
	expect := func(want int) {
		t.Helper()
		if got := ts.room.taken(); got != want {
			t.Errorf("%d are taken, want %d", got, want)
		}
	}
	t.Run("larger than the room", func(t *testing.T) {
		ts.wait(t, 12)
		ts.add(t, 8)
		expect(12)
		ts.add(t, 8)
		expect(16)
		t.Run("subtest", func(t *testing.T) {
			ts.wait(t, 5)
			expect(21)
		})
		expect(16)
	})
	expect(0)
}

func TestADeadTestLeavesNothingTaken(t *testing.T) {
	r := &room{dir: t.TempDir()}
	c, err := r.take(7)
	if err != nil || r.taken() != 7 {
		t.Fatal(r.taken(), err)
	}
	if err := c.file.Close(); err != nil || r.taken() != 0 {
		t.Fatal(r.taken(), err)
	}
}

func TestTheQueueMovesThoughNoTurnEnds(t *testing.T) {
	r := &room{dir: t.TempDir(), capacity: 1, patience: 100 * time.Millisecond}
	began := time.Now()
	for range 3 {
		c, err := r.await(1)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(c.release)
	}
	if took := time.Since(began); took < 2*r.patience {
		t.Errorf("two tests entered a full room within %v", took)
	}
}
