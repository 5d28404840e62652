package drive

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/harness/audit/history"
)

const (
	// trickle is the calls a second of the pipeline that runs to each peer all the time.
	trickle     = 10
	spreadLanes = 4
	// A pipeline keeps at most this many seconds of calls unanswered.
	aheadSeconds = 3
	burstCalls   = 1000
)

// pipeline streams calls on one pair without waiting, each naming the one before. At the first that
// is not saved, it goes back to that call at another gateway. After a refusal for load it first hears the other
// answers, or it would never learn of the calls that got in, and would fill the gateway with those again.
type pipeline struct {
	*ledger
	to          string
	lane        uint32
	rate        int
	began       time.Duration
	calls       []call
	firstUnsure int
}

func (l *ledger) pipelines(ctx, starting context.Context, group *sync.WaitGroup) {
	start := func(peer *ledger, lane uint32, rate int, delay, length time.Duration) {
		group.Go(func() {
			if rate == 0 || !pause(starting, delay) {
				return
			}
			growing, cancel := context.WithTimeout(starting, length)
			defer cancel()
			p := &pipeline{ledger: l, to: peer.service(history.Bulk), lane: lane, rate: rate, began: l.now()}
			l.unfinished("the pipeline from "+l.Name+" to "+p.to,
				insist(ctx, func() error { return p.stream(ctx, growing) }))
		})
	}
	for _, peer := range l.peers() {
		start(peer, 0, trickle, 0, 365*24*time.Hour)
	}
	wide := slices.DeleteFunc(l.peers(), (*ledger).narrow)
	for turn, name := range l.Peaks {
		if name != l.Name {
			continue
		}
		delay, lane := time.Duration(turn)*l.PeakFor, uint32(1+turn*(1+spreadLanes))
		start(wide[0], lane, l.HotRate, delay, l.PeakFor)
		for _, peer := range wide {
			for i := range uint32(spreadLanes) {
				start(peer, lane+1+i, l.SpreadRate/spreadLanes/len(wide), delay, l.PeakFor)
			}
		}
	}
}

func forLoad(cause ferryv1.Cause) bool {
	return cause == ferryv1.Cause_CAUSE_GATEWAY_FULL || cause == ferryv1.Cause_CAUSE_BACKPRESSURE
}

// grow adds the calls that are due.
func (p *pipeline) grow() {
	due := int((p.now() - p.began).Seconds() * float64(p.rate))
	for n := len(p.calls); n < min(due, p.firstUnsure+aheadSeconds*p.rate); n++ {
		c := p.plain(history.Bulk, p.to, p.lane, fmt.Sprintf("%s:%d:%d", p.to, p.lane, n))
		if c.size = 256; n > 0 {
			c.after = p.calls[n-1].key
		}
		p.calls = append(p.calls, c)
	}
}

// stream returns nil once growing has ended and every call is saved.
func (p *pipeline) stream(ctx, growing context.Context) error {
	g := p.pick()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := g.CallStream(ctx)
	if err != nil {
		g.shun()
		return err
	}
	context.AfterFunc(ctx, func() { _ = stream.Close() })
	silence := time.AfterFunc(patience, func() { g.shun(); cancel() })
	defer silence.Stop()

	base := p.firstUnsure
	var attempts []history.Attempt
	defer func() { note(p.driver, &p.history.Attempts, attempts...) }()
	if err := stream.SendHeaders(); err != nil {
		g.shun()
		return err
	}
	responses := make(chan *ferryv1.CallStreamResponse, 4096)
	var receiver sync.WaitGroup
	defer receiver.Wait()
	defer cancel()
	receiver.Go(func() {
		defer close(responses)
		for {
			response, err := stream.Receive()
			if err != nil {
				return
			}
			select {
			case responses <- response:
			case <-ctx.Done():
				return
			}
		}
	})

	ticker := time.NewTicker(max(10*time.Millisecond, time.Second/time.Duration(p.rate)))
	defer ticker.Stop()
	var refusal error
	answered, draining := 0, false
	for growing.Err() == nil || p.firstUnsure < len(p.calls) {
		select {
		case <-ticker.C:
			if draining {
				continue
			}
			if growing.Err() == nil {
				p.grow()
			}
			var request ferryv1.CallStreamRequest
			unsent := p.calls[base+len(attempts):]
			for _, c := range unsent[:min(len(unsent), burstCalls)] {
				wire, a := p.begin(g, c)
				request.Calls, attempts = append(request.Calls, wire), append(attempts, a)
			}
			if len(request.Calls) == 0 {
				continue
			}
			if err := stream.Send(&request); err != nil {
				g.shun()
				return err
			}
		case response, open := <-responses:
			if !open {
				g.shun()
				return fmt.Errorf("%s ended the stream", g.Name)
			}
			for _, answer := range response.Answers {
				silence.Reset(patience)
				if answer.Position >= uint64(len(attempts)) || attempts[answer.Position].Ended != 0 {
					p.found("stream answers", g.Name, "one answer to each call", answer.String())
					continue
				}
				a := &attempts[answer.Position]
				p.answer(a, answer)
				answered++
				if a.Fate != ferryv1.Fate_FATE_SAVED && refusal == nil {
					refusal = fmt.Errorf("%s answered %v", g.Name, answer)
					draining = forLoad(a.Cause)
				}
			}
			for p.firstUnsure < base+len(attempts) && attempts[p.firstUnsure-base].Fate == ferryv1.Fate_FATE_SAVED {
				p.firstUnsure++
			}
			if refusal != nil && (!draining || answered == len(attempts)) {
				return refusal
			}
		}
	}
	return nil
}
