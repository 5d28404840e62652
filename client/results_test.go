package client_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
)

func TestAVoteWithABadListOfDocumentsFailsAlone(t *testing.T) {
	t.Parallel()
	n, port := start(t)
	paper, err := n.Client("bank").Upload(n.Ctx, client.Document{Service: "clerk", Content: strings.NewReader("bill")})
	n.Must(err)
	one := []*client.Attachment{paper}
	cases := []struct {
		vote      client.Vote
		reason    ferryv1.Reason
		documents int
	}{
		{client.Vote{Attachments: []*client.Attachment{paper, paper}}, ferryv1.Reason_REASON_UNSPECIFIED, 1},
		{client.Vote{Attachments: []*client.Attachment{{Id: "bill.pdf"}}}, ferryv1.Reason_REASON_FAILED, 0},
		{client.Vote{Attachments: one, Defer: true}, ferryv1.Reason_REASON_FAILED, 0},
		{client.Vote{Attachments: one, Refuse: true}, ferryv1.Reason_REASON_REFUSED, 0},
		{client.Vote{}, ferryv1.Reason_REASON_UNSPECIFIED, 0},
	}
	serve(t, n, client.Worker{Vote: func(_ context.Context, run *ferryv1.Run) ([]client.Vote, error) {
		return []client.Vote{cases[run.Offers[0].Index-1].vote}, nil
	}})
	for i, c := range cases {
		status, err := port.Call(n.Ctx, client.Call{From: "desk", To: "bank/clerk", Long: true})
		if n.Must(err); status.Reason != c.reason || len(status.ResultAttachments) != c.documents {
			t.Fatalf("call %d has ended as %v", i+1, status)
		}
	}
}

func TestAKeyThatIsNotUTF8IsRefusedAtOnce(t *testing.T) {
	t.Parallel()
	n, port := start(t)
	const key = "caf\xe9"
	for name, request := range map[string]func(context.Context) error{
		"Lookup":   func(ctx context.Context) error { _, err := port.Lookup(ctx, "desk", key); return err },
		"Withdraw": func(ctx context.Context) error { _, err := port.Withdraw(ctx, "desk", key); return err },
		"Cancel":   func(ctx context.Context) error { _, err := port.Cancel(ctx, "desk", key); return err },
		"Report":   func(ctx context.Context) error { return port.Report(ctx, "desk", key) },
	} {
		ctx, cancel := context.WithTimeout(n.Ctx, 20*time.Second)
		err := request(ctx)
		cancel()
		refusal, is := errors.AsType[*client.Refusal](err)
		if !is || refusal.Cause != ferryv1.Cause_CAUSE_INVALID || errors.Is(err, client.ErrUnknown) {
			t.Errorf("%s has ended with %v", name, err)
		}
	}
}
