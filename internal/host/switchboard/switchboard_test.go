package switchboard

import (
	"context"
	"testing"
	"testing/synctest"

	carriagev1 "tidewater.example/ferry/api/ferry/carriage/v1"
)

func TestAnErrandIsCalledOffWhenItsFetchGivesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		board := Board{Summon: func(string) {}}
		heard := make(chan *carriagev1.StandResponse, 4)
		go func() {
			_ = board.Stand(t.Context(), Party{}, func(call *carriagev1.StandResponse) error {
				heard <- call
				return nil
			})
		}()
		<-heard
		ctx, giveUp := context.WithCancel(t.Context())
		go func() { _ = board.Fetch(ctx, Party{Gateway: true}, &carriagev1.FetchRequest{Count: 1}, nil) }()
		given := <-heard
		giveUp()
		if synctest.Wait(); len(heard) == 0 {
			t.Fatal("the relay is told nothing")
		}
		if last := <-heard; last.Errand != given.Errand || last.Fetch != nil {
			t.Errorf("after %v, the relay is told %v", given, last)
		}
	})
}
