package submit

import (
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// An outage lowers the limit of an overloaded ledger until the calls that are signed pass it by themselves.
func TestAQuietServicesWaitingCallsAreNotShedR8(t *testing.T) {
	s, now := newSubmitter(nil, LimitsFor(1<<20, 1<<28, time.Second, 0)), time.Now()
	box := NewMailbox(new(Usage))
	s.Add(box, 0, sends("busy", 1000, 0))
	s.queue.holding = line{} // These stand for the signed ones.
	s.Add(box, 1000, sends("busy", 500, 0))
	s.Add(box, 1500, sends("quiet", 30, 0))
	s.queue.backlog.push(s.queue.holding, 0)
	s.admission.ledger = flow{meter{open: 1530, moved: now}, overload{most: 200}}

	if err := s.Settle(&ledgerv1.Block{Height: 1}, nil); err != nil {
		t.Fatal(err)
	}
	quiet, busy := s.admission.services["quiet"].calls, s.admission.services["busy"].calls
	if quiet != 30 || busy != 1001 {
		t.Errorf("the quiet service keeps %d calls and the busy one %d, want 30 and 1001", quiet, busy)
	}
}
