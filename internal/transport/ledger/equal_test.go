package ledger

import (
	"testing"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

func inboxesOf(pairs int) *ledgerv1.InboxResponse {
	response := &ledgerv1.InboxResponse{Height: 7, Crew: make([]uint64, 64)}
	for i := range uint64(pairs) {
		response.Inboxes = append(response.Inboxes, &ledgerv1.Inbox{
			Pair:  &ferryv1.PairStatus{Pair: &ferryv1.Pair{From: "port/echo", To: "bank/clerk"}},
			Calls: []*ferryv1.WaitingCall{{Index: i, Payload: make([]byte, 2500)}}, Through: i,
		})
	}
	return response
}

func TestAnswersThatDifferAnywhereAreNotEqual(t *testing.T) {
	if !equal(inboxesOf(3), inboxesOf(3)) || !equal(new(ledgerv1.InboxResponse), new(ledgerv1.InboxResponse)) {
		t.Error("like answers differ")
	}
	for name, change := range map[string]func(*ledgerv1.InboxResponse){
		"a height":      func(r *ledgerv1.InboxResponse) { r.Height++ },
		"a last byte":   func(r *ledgerv1.InboxResponse) { r.Inboxes[2].Calls[0].Payload[2499]++ },
		"a pair less":   func(r *ledgerv1.InboxResponse) { r.Inboxes = r.Inboxes[:2] },
		"a later field": func(r *ledgerv1.InboxResponse) { r.ProtoReflect().SetUnknown([]byte{0x78, 1}) },
	} {
		other := inboxesOf(3)
		if change(other); equal(inboxesOf(3), other) {
			t.Errorf("%s makes no difference", name)
		}
	}
}

func BenchmarkComparingInboxes(b *testing.B) {
	for name, alike := range map[string]func(a, b proto.Message) bool{"fields": proto.Equal, "encodings": equal} {
		b.Run(name, func(b *testing.B) {
			for first, second := inboxesOf(20), inboxesOf(20); b.Loop(); {
				alike(first, second)
			}
		})
	}
}
