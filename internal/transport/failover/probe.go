package failover

import (
	"context"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/transport/wake"
)

// A probe is a call stream with no calls, on which a gateway answers each request for its plan at once. That costs
// less than a request of its own, and lets the connection go on dozing.
type probe struct {
	asked wake.Signal
	// answers is closed when the stream fails.
	answers chan bool
	close   context.CancelFunc
	// owed says that the last question's answer has not been received. Whoever receives it clears this.
	owed bool
}

func openProbe(ctx context.Context, link Link) *probe {
	ctx, cancel := context.WithCancel(ctx)
	p := &probe{asked: wake.NewSignal(), answers: make(chan bool, 1), close: cancel}
	go p.run(ctx, link)
	return p
}

// ask leaves a question open that is still unanswered. An answer that has come late does not pass for the next.
func (p *probe) ask() <-chan bool {
	if p.owed {
		select {
		case <-p.answers:
		default:
			return p.answers
		}
	}
	p.owed = true
	wake.Raise(p.asked)
	return p.answers
}

func (p *probe) run(ctx context.Context, link Link) {
	defer close(p.answers)
	stream, err := link.CallStream(ctx)
	if err != nil {
		return
	}
	defer stream.Close()
	// The stream's acceptance answers the first question.
	for first := true; ; first = false {
		select {
		case <-p.asked:
		case <-ctx.Done():
			return
		}
		if !first && stream.Send(&ferryv1.CallStreamRequest{WantPlan: true}) != nil {
			return
		}
		if _, err := stream.Receive(); err != nil {
			return
		}
		p.answers <- true
	}
}
