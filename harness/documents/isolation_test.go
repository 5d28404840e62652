package documents_test

import (
	"bytes"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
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
	for range 10 {
		w.expectEnd(client.Call{From: "echo", To: "customs/desk", Lane: 1}, 0, "")
	}
	// Each time that the worker's stream ends, the call is offered again.
	if offers.Load() > 2 {
		t.Errorf("the call was offered %d times", offers.Load())
	}
	w.Must(os.Rename(w.store("away"), w.store("customs")))
	if status := w.expectEnd(call, 0, ""); len(status.ResultAttachments) != 1 {
		t.Errorf("the result has %v", status.ResultAttachments)
	}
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
	w.Eventually("trace 11", "for its document")
	w.Pause(w.Process("bank.node0"))
	w.Start("customs.gateway0", "customs.gateway1")
	for began := time.Now(); time.Since(began) < 10*time.Second; {
		w.expectEnd(client.Call{
			From: "echo", To: "customs/echo", Attachments: w.upload(w.port, random(10)), Timeout: 30 * time.Second,
		}, 0, "")
	}
	w.Process("bank.node0").Kill()
}
