package client_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
)

// The worker stops in mid-commit again and again, and its gateways are killed. It checks what the
// Worker type promises: no gap or repeat in decisions, and no offer of a call that is committed.
func TestWorkerResumesWithNothingLostOrRepeated(t *testing.T) {
	const lanes, waves, wave = 20, 8, 1000
	n, port := start(t)
	bank := n.Client("bank")
	errCrash, errDone := errors.New("crash"), errors.New("done")
	var committed, offered [lanes]uint64
	total, commits := 0, 0
	worker := client.Worker{Service: "clerk"}
	worker.Vote = func(_ context.Context, run *ferryv1.Run) (votes []client.Vote, err error) {
		lane := run.Pair.Lane
		if run.Restart {
			offered[lane] = committed[lane]
		}
		for _, offer := range run.Offers {
			if offered[lane] = max(offered[lane], committed[lane]) + 1; offer.Index != offered[lane] {
				return nil, fmt.Errorf("lane %d: offered %d in place of %d", lane, offer.Index, offered[lane])
			}
			votes = append(votes, client.Vote{Refuse: offer.Index%10 == 0, Result: offer.Payload})
		}
		return votes, nil
	}
	worker.Commit = func(_ context.Context, decisions []*ferryv1.Decision, next *ferryv1.Cursor) error {
		if commits++; commits%3 == 0 {
			return errCrash
		}
		for _, d := range decisions {
			committed[d.Pair.Lane]++
			if d.Index != committed[d.Pair.Lane] || string(d.Result) != fmt.Sprint(d.Index) || (d.Reason == ferryv1.Reason_REASON_REFUSED) != (d.Index%10 == 0) {
				return fmt.Errorf("decision %v in place of index %d", d, committed[d.Pair.Lane])
			}
		}
		if worker.Cursor, total = next, total+len(decisions); total == waves*wave {
			return errDone
		}
		return nil
	}
	stopped := make(chan error, 1)
	go func() {
		err := errCrash
		for errors.Is(err, errCrash) {
			err = bank.Work(n.Ctx, worker)
		}
		stopped <- err
	}()

	sender := port.NewSender()
	for w := range waves {
		var last *client.Pending
		for i := w * wave; i < (w+1)*wave; i++ {
			var err error
			last, err = sender.Send(n.Ctx, client.Call{From: "desk", To: "bank/clerk", Lane: uint8(i % lanes), Payload: fmt.Append(nil, i/lanes+1)})
			n.Check(err)
		}
		_, err := last.Wait(n.Ctx)
		n.Check(err)
		n.Revive(fmt.Sprint("bank.gateway", w%2))
	}
	if err := <-stopped; !errors.Is(err, errDone) {
		t.Fatal(err)
	}
}

func TestWorkerOfAContractIsRefused(t *testing.T) {
	n, port := start(t)
	err := port.Work(n.Ctx, client.Worker{
		Service: "echo",
		Vote:    func(context.Context, *ferryv1.Run) ([]client.Vote, error) { return nil, nil },
		Commit:  func(context.Context, []*ferryv1.Decision, *ferryv1.Cursor) error { return nil },
	})
	wantRefusal(t, err, ferryv1.Cause_CAUSE_INVALID)
}
