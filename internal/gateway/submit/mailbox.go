package submit

import (
	"context"
	"sync"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/event"
)

// Reply is the answer to one operation.
type Reply struct {
	Position uint64
	// Code is the ledger's answer, or zero if Failure is the gateway's own.
	Code          event.Code
	Index, Height uint64
	Failure       *ferryv1.Failure
}

func replyOf(position, height uint64, result *event.Result) Reply {
	r := Reply{Position: position, Code: result.Code, Height: height}
	switch {
	case result.Code.Refusal():
		r.Failure = cause.OfRefusal(result)
	case result.Code == event.Known:
		r.Index, r.Height = result.Index, result.SavedHeight
	default:
		r.Index = result.Index
	}
	return r
}

// Fate is what the reply means for a call.
func (r *Reply) Fate() ferryv1.Fate {
	switch {
	case r.Failure == nil:
		return ferryv1.Fate_FATE_SAVED
	case r.Failure.Cause == ferryv1.Cause_CAUSE_UNANSWERED, r.Failure.Cause == ferryv1.Cause_CAUSE_FORGOTTEN:
		return ferryv1.Fate_FATE_UNKNOWN
	default:
		return ferryv1.Fate_FATE_REFUSED
	}
}

// Mailbox collects the replies for one request or stream. Putting never waits for the reader: what
// can pile up is bounded by what the reader has submitted.
type Mailbox struct {
	// Wake is raised when there may be replies.
	Wake wake.Signal
	// CutAt is set if the reader's login ends so soon that no block may have answered by then.
	CutAt   time.Time
	token   *Usage
	mu      sync.Mutex
	replies []Reply
	// refusalsDue is when the reader was last woken for refusals, or is next to be.
	refusalsDue time.Time
}

// NewMailbox returns one for a reader whose token has the given usage.
func NewMailbox(token *Usage) *Mailbox { return &Mailbox{token: token, Wake: wake.NewSignal()} }

func (m *Mailbox) put(replies ...Reply) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.replies = append(m.replies, replies...)
}

// putRefusals wakes the reader once in a refusalGap at most. A write to the app costs as much as refusing ten calls.
func (m *Mailbox) putRefusals(refusals []Reply, now time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.replies = append(m.replies, refusals...)
	switch since := now.Sub(m.refusalsDue); {
	case since >= refusalGap:
		m.refusalsDue = now
		m.Signal()
	case since >= 0:
		m.refusalsDue = m.refusalsDue.Add(refusalGap)
		time.AfterFunc(refusalGap-since, m.Signal)
	}
}

// Signal wakes the reader. It is apart from put so that a block wakes each reader once.
func (m *Mailbox) Signal() { wake.Raise(m.Wake) }

// Take returns the replies that have come.
func (m *Mailbox) Take() []Reply {
	m.mu.Lock()
	defer m.mu.Unlock()
	replies := m.replies
	m.replies = nil
	return replies
}

// Size counts the replies that are not taken.
func (m *Mailbox) Size() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.replies)
}

// Collect returns count replies by position. Those that have not come when ctx ends say "unknown".
func (m *Mailbox) Collect(ctx context.Context, count int) []Reply {
	all, missing := make([]Reply, count), count
	for missing > 0 && ctx.Err() == nil {
		select {
		case <-m.Wake:
		case <-ctx.Done():
		}
		for _, r := range m.Take() {
			all[r.Position] = r
			missing--
		}
	}
	if missing > 0 {
		unknown := cause.Unanswered("no finalized block has answered yet")
		for i := range all {
			if all[i].Code == 0 && all[i].Failure == nil {
				all[i] = Reply{Position: uint64(i), Failure: unknown}
			}
		}
	}
	return all
}
