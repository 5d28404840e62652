package offer

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/limit"
)

func TestARunOfCallsWithDocumentsFitsAStockGRPCClient(t *testing.T) {
	const calls = 1024
	s, o := streamWith(t, &ferryv1.OffersRequest{Concurrency: 1, MaxRun: calls, ReadsAttachments: true}, calls)
	papers := slices.Repeat([]*ferryv1.Attachment{{Id: document.ID{}.String(), Size: limit.DocumentBytes}}, 16)
	inbox := &ledgerv1.Inbox{Through: calls}
	for index := range uint64(calls) {
		inbox.Calls = append(inbox.Calls, &ferryv1.WaitingCall{
			Index: index + 1, DeadlineUnixMs: 2 * streamTimeMs, Payload: make([]byte, 3<<10), Attachments: papers,
		})
	}
	o.room = calls
	run := s.runOf(o, new(ferryv1.Pair), s.sift(o, inbox))
	if size := proto.Size(run); size > 4<<20 || size < 2<<20 {
		t.Errorf("a run of %d offers has %d bytes", len(run.Offers), size)
	}
}
