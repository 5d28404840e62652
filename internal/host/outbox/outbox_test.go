package outbox

import (
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

func TestAnUnreadOutboxKeepsAnswersRootsAndTheLatest(t *testing.T) {
	box := New()
	box.AddCursor(&ledgerv1.Cursor{Peer: "a", Admission: ledgerv1.Admission_ADMISSION_GAP})
	box.AddCursor(&ledgerv1.Cursor{Peer: "a", TrustRoot: []byte("root")})
	box.AddCursor(&ledgerv1.Cursor{Peer: "quiet", Pending: 9})
	box.AddHead(&ledgerv1.Head{Peer: "quiet", Segment: 9})
	const last = 10 * queuedNotices
	for segment := range uint64(last + 1) {
		box.AddCursor(&ledgerv1.Cursor{Peer: "a", Pending: segment})
		box.AddHead(&ledgerv1.Head{Peer: "a", Segment: segment})
	}

	response, _ := box.Next()
	heads, cursors := response.GetHeads(), response.GetCursors()
	if len(heads) > 2*queuedNotices || len(cursors) > 2*queuedNotices {
		t.Errorf("%d heads and %d cursors were queued", len(heads), len(cursors))
	}
	if heads[0].GetPeer() != "quiet" || heads[len(heads)-1].GetSegment() != last {
		t.Errorf("the heads run from %v to %v", heads[0], heads[len(heads)-1])
	}
	if cursors[0].GetAdmission() != ledgerv1.Admission_ADMISSION_GAP || cursors[1].GetPeer() != "quiet" ||
		string(cursors[2].GetTrustRoot()) != "root" || cursors[len(cursors)-1].GetPending() != last {
		t.Errorf("the cursors start with %v and end with %v", cursors[:3], cursors[len(cursors)-1])
	}
}
