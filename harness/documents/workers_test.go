package documents_test

import (
	"bytes"
	"slices"
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
)

func TestA4AWorkerReadsDocumentsAndAnswersWithItsOwn(t *testing.T) {
	t.Parallel()
	w := start(t, nil)
	asked := random(3 * mib)
	w.work(true, func(offer *ferryv1.Offer) client.Vote {
		if offer.Long {
			return client.Vote{Defer: true}
		} else if len(offer.Attachments) == 0 {
			return client.Vote{Attachments: []*client.Attachment{{Id: string(offer.Payload)}}}
		}
		var got bytes.Buffer
		if parts := w.finished(w.store("customs"), asked); len(parts) != 3 {
			w.Error("the call is offered before its document is whole:", parts)
		}
		_, err := w.customs.Download(w.Ctx, "desk", offer.Attachments[0].Id, &got)
		slices.Reverse(got.Bytes())
		answer, errUpload := w.customs.Upload(w.Ctx,
			client.Document{Service: "desk", Content: bytes.NewReader(got.Bytes())})
		return client.Vote{Refuse: err != nil || errUpload != nil, Attachments: []*client.Attachment{answer}}
	})
	call := client.Call{From: "echo", To: "customs/desk", Attachments: w.upload(w.port, asked)}
	answered := w.expectEnd(call, 0, "").ResultAttachments[0].Id
	reversed := slices.Clone(asked)
	slices.Reverse(reversed)
	w.expectContent(w.port, answered, reversed)
	w.Until("customs may erase its copy", func() bool {
		_, err := w.customs.Erase(w.Ctx, "desk", answered)
		return err == nil
	})
	w.expectEnd(client.Call{From: "echo", To: "customs/desk", Payload: []byte(answered)}, ferryv1.Reason_REASON_FAILED,
		"document_erased")
	others := w.upload(w.customs, asked)[0].Id
	w.expectEnd(client.Call{From: "echo", To: "customs/desk", Payload: []byte(others)}, ferryv1.Reason_REASON_FAILED,
		"no_document")

	call.Long, call.Key = true, "long"
	saved, err := w.port.Send(w.Ctx, call)
	w.Must(err)
	w.Eventually("pending customs/desk", "port/echo")
	report := random(1000)
	w.Expect("complete customs/desk port/echo 4 done --attach "+w.file("report", report), 0)
	status, err := w.port.Await(w.Ctx, "echo", saved)
	w.Must(err)
	w.expectContent(w.port, status.ResultAttachments[0].Id, report)
}

func TestA3AWorkerThatDoesNotReadAttachmentsIsOfferedNoCallThatHasAny(t *testing.T) {
	t.Parallel()
	w := start(t, nil)
	w.OK("admin", "service", "set", "customs/desk", "--stall-limit", "1s")
	w.work(false, func(offer *ferryv1.Offer) client.Vote {
		if offer.Index == 1 {
			w.Error("the worker is offered the call")
		}
		return client.Vote{}
	})
	call := client.Call{From: "echo", To: "customs/desk", Key: "k", Attachments: w.upload(w.port, random(10))}
	_, err := w.port.Send(w.Ctx, call)
	w.Must(err)
	w.expectEnd(client.Call{From: "echo", To: "customs/desk"}, 0, "")
	w.expectEnd(call, ferryv1.Reason_REASON_STALLED, "has_attachments")
}

// A sender's calls, and calls that are made at once, share a stream.
func TestCallsOnAStreamKeepTheirDocuments(t *testing.T) {
	t.Parallel()
	w := start(t, nil)
	content := random(100)
	attached, sender := w.upload(w.port, content), w.port.NewSender()
	pending, err := sender.Send(w.Ctx, client.Call{From: "echo", To: "customs/echo", Key: "k", Attachments: attached})
	w.Must(err)
	_, err = pending.Wait(w.Ctx)
	w.Must(err)
	w.Eventually("trace k", "executed", attached[0].Id)
	w.expectContent(w.customs, attached[0].Id, content)
}
