package webhook_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/connect"
)

func TestDocumentsComeWithOffersAndGoWithResults(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.start("hook", "--reads-attachments")
	port, customs := d.Client("port"), d.Client("customs")
	bill, err := port.Upload(d.Ctx, client.Document{Service: "echo", Content: strings.NewReader("bill")})
	d.Must(err)
	permit, err := customs.Upload(d.Ctx, client.Document{Service: "desk", Content: strings.NewReader("permit")})
	d.Must(err)
	bills, permits := connect.AttachmentsOf([]*client.Attachment{bill}), []connect.Attachment{{ID: permit.Id, Size: 6}}

	answers := []string{
		`{"vote": "refuse", "result_attachments": [{"id": "` + permit.Id + `"}]}`,
		`{"vote": "accept", "result_attachments": [{"id": "permit.pdf"}]}`,
		`{"vote": "accept", "result_attachments": [{"id": "` + permit.Id + `"}]}`,
	}
	var offers atomic.Int64
	d.interfere(func(w http.ResponseWriter, e *event) bool {
		if e.Type == "call.offer" {
			if !slices.Equal(e.Data.Attachments, bills) {
				t.Errorf("the offer has %v", e.Data.Attachments)
			}
			_, _ = fmt.Fprint(w, answers[min(offers.Add(1)-1, 2)])
		}
		return e.Type == "call.offer"
	})
	status, err := port.Call(d.Ctx, client.Call{From: "echo", To: "customs/desk",
		Attachments: []*client.Attachment{bill}})
	if d.Must(err); !slices.Equal(connect.AttachmentsOf(status.ResultAttachments), permits) {
		t.Fatalf("the call ends as %v", status)
	}
	d.hears(0, "verdict 1 executed")
	if v := d.lane(0)[0].Data; !slices.Equal(v.Attachments, bills) || !slices.Equal(v.ResultAttachments, permits) {
		t.Errorf("the verdict has %v and %v", v.Attachments, v.ResultAttachments)
	}
}
