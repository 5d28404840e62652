package gateway

import (
	"context"
	"sync"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/event"
)

// reply is the answer to one operation.
type reply struct {
	position uint64
	// code is the ledger's answer, or zero if failure is the gateway's own.
	code          event.Code
	index, height uint64
	failure       *ferryv1.Failure
}

func replyOf(position, height uint64, result *event.Result) reply {
	r := reply{position: position, code: result.Code, height: height}
	switch {
	case result.Code.Refusal():
		r.failure = refusalOf(result)
	case result.Code == event.Known:
		r.index, r.height = result.Index, result.SavedHeight
	default:
		r.index = result.Index
	}
	return r
}

func (r *reply) fate() ferryv1.Fate {
	switch {
	case r.failure == nil:
		return ferryv1.Fate_FATE_SAVED
	case r.failure.Cause == ferryv1.Cause_CAUSE_UNANSWERED, r.failure.Cause == ferryv1.Cause_CAUSE_FORGOTTEN:
		return ferryv1.Fate_FATE_UNKNOWN
	default:
		return ferryv1.Fate_FATE_REFUSED
	}
}

// mailbox collects the replies for one request or stream. Putting never waits for the reader: what
// can pile up is bounded by what the reader has submitted.
type mailbox struct {
	// token is what the reader's token holds in the queue.
	token   *usage
	wake    chan struct{}
	mu      sync.Mutex
	replies []reply
}

func newMailbox(token *usage) *mailbox { return &mailbox{token: token, wake: make(chan struct{}, 1)} }

func (m *mailbox) put(replies []reply) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.replies = append(m.replies, replies...)
}

// signal is apart from put so that a block wakes each reader once.
func (m *mailbox) signal() { wake.Raise(m.wake) }

func (m *mailbox) take() []reply {
	m.mu.Lock()
	defer m.mu.Unlock()
	replies := m.replies
	m.replies = nil
	return replies
}

func (m *mailbox) size() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.replies)
}

// collect returns count replies by position. Those that have not come when ctx ends say "unknown".
func (m *mailbox) collect(ctx context.Context, count int) []reply {
	all, missing := make([]reply, count), count
	for missing > 0 && ctx.Err() == nil {
		select {
		case <-m.wake:
		case <-ctx.Done():
		}
		for _, r := range m.take() {
			all[r.position] = r
			missing--
		}
	}
	if missing > 0 {
		unknown := unanswered("no finalized block has answered yet")
		for i := range all {
			if all[i].code == 0 && all[i].failure == nil {
				all[i] = reply{position: uint64(i), failure: unknown}
			}
		}
	}
	return all
}
