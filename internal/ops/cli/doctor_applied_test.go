package cli_test

import (
	"context"
	"os"
	"sync"
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestDoctorFindsAWorkerThatVotesButAppliesNothing(t *testing.T) {
	o := testnet.Running(t, "--service", "customs/clerk=worker")
	token, _ := os.ReadFile(o.Layout.Token("customs", netfile.AppToken))
	customs, err := client.Open(o.Layout.File, "customs", string(token))
	if err != nil {
		t.Fatal(err)
	}
	var working sync.WaitGroup
	defer working.Wait()
	defer customs.Close()
	stuck, free := context.WithCancel(t.Context())
	defer free()
	working.Go(func() {
		// The call below fails if this does.
		_ = customs.Work(t.Context(), client.Worker{
			Service: "clerk", Concurrency: 2,
			Vote: func(_ context.Context, run *ferryv1.Run) ([]client.Vote, error) {
				return make([]client.Vote, len(run.Offers)), nil
			},
			Commit: func(_ context.Context, decisions []*ferryv1.Decision, _ *ferryv1.Cursor) error {
				if len(decisions) > 0 {
					<-stuck.Done()
				}
				return nil
			},
		})
	})
	o.Expect("call port/echo customs/clerk", 0, "executed")
	o.Eventually("doctor", "stuck worker: customs/clerk")
	free()
	o.Eventually("doctor", "Found 0 problems")
}
