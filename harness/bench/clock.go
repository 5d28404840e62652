package bench

import (
	"time"

	"golang.org/x/sync/errgroup"
)

// clockProbes is how often the leader asks a follower for the time. The quickest exchange counts.
const clockProbes = 12

// compareClocks gives the leader each follower's round trip and clock offset. Floors compare one
// host's block times with another's, so the report must show how well the clocks agreed.
func (t *team) compareClocks() error {
	if !t.leads() {
		return t.leader.tellTime()
	}
	var asking errgroup.Group
	for _, follower := range t.followers {
		asking.Go(follower.askTime)
	}
	return asking.Wait()
}

func (p *peer) tellTime() error {
	for range clockProbes {
		if err := p.receive(new(bool)); err != nil {
			return err
		}
		if err := p.send(time.Now()); err != nil {
			return err
		}
	}
	return nil
}

func (p *peer) askTime() error {
	for probe := range clockProbes {
		var told time.Time
		asked := time.Now()
		if err := p.send(true); err != nil {
			return err
		}
		if err := p.receive(&told); err != nil {
			return err
		}
		if took := time.Since(asked); probe == 0 || took < p.roundTrip {
			p.roundTrip, p.clockOffset = took, told.Sub(asked)-took/2
		}
	}
	return nil
}
