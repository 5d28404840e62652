package documents_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/launch"
	"tidewater.example/ferry/internal/transport/wake"
)

func TestAVoteThatTheStoreCannotVouchForHoldsOnlyItsPair(t *testing.T) {
	t.Parallel()
	w := start(t, nil)
	terms, err := w.customs.Upload(w.Ctx, client.Document{Service: "desk", Content: bytes.NewReader(random(100))})
	w.Must(err)
	var offers atomic.Int64
	w.work(false, func(offer *ferryv1.Offer) client.Vote {
		if len(offer.Payload) == 0 {
			return client.Vote{}
		}
		offers.Add(1)
		return client.Vote{Attachments: []*client.Attachment{terms}}
	})
	w.Must(os.Rename(w.store("customs"), w.store("away")))
	call := client.Call{From: "echo", To: "customs/desk", Key: "k", Payload: []byte("terms")}
	_, err = w.port.Send(w.Ctx, call)
	w.Must(err)
	w.Until("the worker has voted", func() bool { return offers.Load() > 0 })
	began := time.Now()
	for range 10 {
		w.expectEnd(client.Call{From: "echo", To: "customs/desk", Lane: 1}, 0, "")
	}
	// Each time that the worker's stream ends, the call is offered again.
	if offers.Load() > 2+int64(time.Since(began)/(5*time.Second)) {
		t.Errorf("the call was offered %d times", offers.Load())
	}
	w.Must(os.Rename(w.store("away"), w.store("customs")))
	if status := w.expectEnd(call, 0, ""); len(status.ResultAttachments) != 1 {
		t.Errorf("the result has %v", status.ResultAttachments)
	}
}

func TestCallsAndVotesLeaveAGatewayThatHasLostItsStore(t *testing.T) {
	t.Parallel()
	w := start(t, nil)
	content := random(100)
	attachments := w.upload(w.port, content)
	terms, err := w.customs.Upload(w.Ctx, client.Document{Service: "desk", Content: bytes.NewReader(content)})
	w.Must(err)
	w.Stop("port.gateway0", "port.gateway1", "customs.gateway0", "customs.gateway1")
	specs := launch.Specs(w.Layout, slices.DeleteFunc(w.Network.Processes(), func(p netfile.Process) bool {
		return !strings.HasSuffix(p.Name, ".gateway0")
	}))
	for i := range specs {
		specs[i].Args = append(specs[i].Args, "--documents", t.TempDir())
	}
	w.Must(w.Group.StartAll(w.Ctx, specs))
	w.work(false, func(offer *ferryv1.Offer) client.Vote {
		if len(offer.Payload) == 0 {
			return client.Vote{}
		}
		return client.Vote{Attachments: []*client.Attachment{terms}}
	})
	w.expectEnd(client.Call{From: "echo", To: "customs/desk"}, 0, "")
	w.Start("port.gateway1", "customs.gateway1")
	w.expectEnd(client.Call{From: "echo", To: "customs/echo", Attachments: attachments}, 0, "")
	w.expectEnd(client.Call{From: "echo", To: "customs/desk", Payload: []byte("terms")}, 0, "")
}

func TestAMemberThatHangsHoldsUpNoOthersDocuments(t *testing.T) {
	t.Parallel()
	w := start(t, nil, plan("bank"))
	bank := w.Client("bank")
	w.Stop("customs.gateway0", "customs.gateway1")
	for lane := range 12 {
		_, err := bank.Send(w.Ctx, client.Call{
			From: "echo", To: "customs/echo", Lane: uint8(lane), Key: fmt.Sprint(lane),
			Attachments: w.upload(bank, random(10)),
		})
		w.Must(err)
	}
	w.Eventually("trace 11", "which is on its way")
	w.Pause(w.Process("bank.node0"))
	w.Start("customs.gateway0", "customs.gateway1")
	// The fetches from the bank wait twice as long each time.
	for began := time.Now(); time.Since(began) < 40*time.Second; {
		w.expectEnd(client.Call{
			From: "echo", To: "customs/echo", Attachments: w.upload(w.port, random(10)), Timeout: 20 * time.Second,
		}, 0, "")
	}
	w.Process("bank.node0").Kill()
}

func TestAVoteThatTheStoreCannotVouchForCutsNoSlowVoteShort(t *testing.T) {
	t.Parallel()
	w := start(t, nil)
	terms, err := w.customs.Upload(w.Ctx, client.Document{Service: "desk", Content: bytes.NewReader(random(100))})
	w.Must(err)
	w.Must(os.Rename(w.store("customs"), w.store("away")))
	ctx, stop := context.WithCancel(w.Ctx)
	var working sync.WaitGroup
	defer working.Wait()
	defer stop()
	var voted atomic.Bool
	var cuts atomic.Int64
	working.Go(func() {
		_ = w.customs.Work(ctx, client.Worker{
			Service: "desk", Concurrency: 4,
			Commit: func(context.Context, []*ferryv1.Decision, *ferryv1.Cursor) error { return nil },
			Vote: func(ctx context.Context, run *ferryv1.Run) ([]client.Vote, error) {
				if run.Pair.Lane == 0 {
					voted.Store(true)
					return []client.Vote{{Attachments: []*client.Attachment{terms}}}, nil
				} else if !wake.Sleep(ctx, 14*time.Second) {
					cuts.Add(1)
					return nil, ctx.Err()
				}
				return []client.Vote{{}}, nil
			},
		})
	})
	_, err = w.port.Send(w.Ctx, client.Call{From: "echo", To: "customs/desk", Timeout: time.Hour})
	w.Must(err)
	w.Until("the worker has voted", voted.Load)
	w.expectEnd(client.Call{From: "echo", To: "customs/desk", Lane: 1, Timeout: 90 * time.Second}, 0, "")
	if cuts.Load() > 2 {
		t.Errorf("the slow vote was cut short %d times", cuts.Load())
	}
}
