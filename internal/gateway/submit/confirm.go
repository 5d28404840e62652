package submit

import (
	"context"
	"time"

	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/txn"
)

// handover says that a node took the session's batches before end, and how long it may take to pass them on.
type handover struct {
	session txn.Session
	end     uint64
	at      time.Time
	wait    time.Duration
}

func transferTime(bytes int) time.Duration {
	return time.Duration(bytes) * time.Second / nodeBytesPerSecond
}

// handedOver has the latest batches confirmed, if a failure would show in time for their block.
func (s *Submitter) handedOver(now time.Time) {
	wait := nodePatience + 2*s.queue.plan.Lead + s.roundTrip + transferTime(s.queue.window.bytes)
	if wait < s.queue.aim(now).slack() {
		select {
		case s.taken <- handover{s.session.id, s.session.next, now, wait}:
		default:
		}
	}
}

// Confirm leaves a node that takes batches but is cut off from the other validators. Its blocks would
// show that only once the batches had missed one.
func (s *Submitter) Confirm(ctx context.Context, forwarding *ledger.Forwarding) {
	for {
		select {
		case <-ctx.Done():
			return
		case h := <-s.taken:
			if forwarding.Check(ctx, h.session, h.end, h.at, h.wait) {
				s.Prompt()
			}
		}
	}
}
