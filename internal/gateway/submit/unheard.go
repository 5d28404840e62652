package submit

import (
	"slices"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/wire/txn"
)

const (
	retryUnheardAfter = 5 * time.Second
	// Once the nodes have heard no further peer for so long, the rest are taken to be down, and no call waits for them.
	unheardPatience = 20 * time.Second
)

// unheard has the peers that may have seen calls which the ledger has lost. A new call to one could get such a call's
// index, and while keys is set, a withdrawal or a cancellation could deny it.
type unheard struct {
	// peers is in order, and was last of another length when it changed.
	peers   []string
	changed time.Time
	keys    bool
}

// SetUnheard has the operations wait, or be refused, that would rest on the word of some peers.
func (s *Submitter) SetUnheard(peers []string, keys bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.admission.unheard.set(peers, keys, time.Now())
	s.Prompt()
}

func (u *unheard) set(peers []string, keys bool, now time.Time) {
	if len(peers) != len(u.peers) {
		u.changed = now
	}
	u.peers, u.keys = slices.Sorted(slices.Values(peers)), keys
}

// HasUnheard reports whether there are any.
func (s *Submitter) HasUnheard() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.admission.unheard.peers) > 0
}

// AwaitedPeers returns those for which calls wait.
func (s *Submitter) AwaitedPeers() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(s.admission.unheard.peers), func(name string) bool {
		peer := s.admission.peers[name]
		return peer == nil || peer.inLine == 0
	})
}

func (u *unheard) has(peer string) bool {
	_, found := slices.BinarySearch(u.peers, peer)
	return found
}

// calleeOf returns an unheard peer that an operation calls, or "".
func (u *unheard) calleeOf(op *txn.Op) string {
	if len(u.peers) > 0 {
		for to := range op.Callees {
			if u.has(to.Ledger) {
				return to.Ledger
			}
		}
	}
	return ""
}

// refusal returns nil for an operation that may go, or wait.
func (u *unheard) refusal(op *txn.Op, waited time.Duration, now time.Time) *ferryv1.Failure {
	const why = " has not answered since this ledger's cold start, and may have seen calls that its data lacks"
	if len(u.peers) > 0 && u.keys && (op.Kind == txn.Withdraw || op.Kind == txn.Cancel) {
		return cause.Retryable(ferryv1.Cause_CAUSE_UNAVAILABLE, retryUnheardAfter, u.peers[0]+why)
	}
	peer := u.calleeOf(op)
	if peer == "" || now.Sub(u.changed) < unheardPatience && waited <= max(timeoutOf(op), unheardPatience) {
		return nil
	}
	return cause.Retryable(ferryv1.Cause_CAUSE_BACKPRESSURE, retryUnheardAfter, peer+why)
}
