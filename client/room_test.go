package client

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

// fill takes room on a pair until it has to wait, and returns how many bytes it got.
func fill(t *testing.T, r *room, pair pairName, size int) (held int) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	for ; ; held += size {
		if _, err := r.take(ctx, pair, size); err != nil {
			return held
		}
	}
}

func TestStuckPairsLeaveRoomForOthersP5(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 4 << 10
		r := newRoom()
		if held := fill(t, r, pairName{to: "dead/first"}, size); held != roomBytes/4 {
			t.Errorf("a pair alone holds %d bytes, want %d", held, roomBytes/4)
		}
		for i := range 100 {
			if held := fill(t, r, pairName{to: fmt.Sprint("dead/", i)}, size); held < reserveBytes {
				t.Fatalf("behind %d stuck pairs, one more holds %d bytes", i+1, held)
			}
		}
		if held := fill(t, r, pairName{to: "healthy/echo"}, size); held < roomBytes/10 {
			t.Errorf("beside a dead ledger, a pair holds %d bytes", held)
		}
		if r.held > roomBytes {
			t.Errorf("the client holds %d bytes", r.held)
		}
	})
}

func TestAnAnswerLetsInTheCallThatWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 1 << 20
		r, pair := newRoom(), pairName{to: "bank/echo"}
		held := fill(t, r, pair, size)
		s := r.pairs[pair]
		go func() { _, _ = r.take(t.Context(), pair, size) }()
		synctest.Wait()
		r.giveBack(s, size)
		if r.held != held {
			t.Fatalf("the client holds %d bytes, want %d", r.held, held)
		}
		if r.giveBack(s, held); len(r.pairs)+len(r.ledgers) > 0 {
			t.Errorf("an empty room remembers %v and %v", r.pairs, r.ledgers)
		}
	})
}
