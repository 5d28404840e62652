package submit

import (
	"fmt"
	"slices"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/wire/txn"
)

const retryUnheardAfter = 5 * time.Second

// unheard has the peers that may have seen calls which the ledger has lost. A new call to one could get such a call's
// index, and while keys is set, a withdrawal or a cancellation could deny it.
type unheard struct {
	peers []string
	keys  bool
}

// SetUnheard has the operations refused that would rest on the word of some peers.
func (s *Submitter) SetUnheard(peers []string, keys bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.admission.unheard = unheard{peers, keys}
}

// HasUnheard reports whether there are any.
func (s *Submitter) HasUnheard() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.admission.unheard.peers) > 0
}

func (u *unheard) refusal(op *txn.Op) *ferryv1.Failure {
	if len(u.peers) == 0 {
		return nil
	}
	const why = "has not answered since this ledger's cold start, and may have seen calls that its data lacks"
	if u.keys && (op.Kind == txn.Withdraw || op.Kind == txn.Cancel) {
		return cause.Retryable(ferryv1.Cause_CAUSE_UNAVAILABLE, retryUnheardAfter, u.peers[0]+" "+why)
	}
	for to := range op.Callees {
		if slices.Contains(u.peers, to.Ledger) {
			return cause.Retryable(ferryv1.Cause_CAUSE_BACKPRESSURE, retryUnheardAfter, fmt.Sprint(to.Ledger, " ", why))
		}
	}
	return nil
}
