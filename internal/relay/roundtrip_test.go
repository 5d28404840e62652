package relay

import (
	"testing"
	"time"
)

const ms = time.Millisecond

// R16: the wait must follow the link, not one slow answer.
func TestRoundTripFollowsTheLink(t *testing.T) {
	var c roundTripClock
	c.sample(0, 900*ms)
	if got := c.sample(0, ms); got != ms {
		t.Errorf("after a slow greeting: %v", got)
	}
	if got := c.sample(0, 20*time.Second); got > 10*ms {
		t.Errorf("after a pause: %v", got)
	}
	for range 25 {
		c.sample(0, 200*ms)
	}
	if c.estimate < 190*ms || c.estimate > 200*ms {
		t.Errorf("on a 200 ms link: %v", c.estimate)
	}
}

func TestSteadyLinkIsProbedRarely(t *testing.T) {
	var c roundTripClock
	probes := 0
	for now := time.Duration(0); now < 10*time.Minute; now += 100 * ms {
		if c.due(now) {
			probes++
			c.sample(now, 80*ms)
		}
	}
	if probes < 10 || probes > 20 {
		t.Errorf("%d probes in ten minutes", probes)
	}
}

func TestALinkThatQueuesIsProbedRarely(t *testing.T) {
	var c roundTripClock
	c.sample(0, ms)
	probes := 0
	for now := time.Duration(0); now < time.Minute; now += 100 * ms {
		if c.due(now) {
			probes++
			c.sample(now, time.Duration(500+probes%2*1500)*ms)
		}
	}
	if probes > 10 {
		t.Errorf("%d probes in a minute", probes)
	}
}
