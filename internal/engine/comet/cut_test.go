package comet_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/comet"
)

func between(p *comet.Packet, a, b int) bool {
	return p.From == a && p.To == b || p.From == b && p.To == a
}

func (c *cluster) answers(node int) bool {
	client := c.gateway(node)
	defer client.Close()
	_, err := client.Info(c.ctx, &ledgerv1.InfoRequest{})
	return err == nil
}

// awaitBlocks returns once a node has seen so many more blocks.
func (c *cluster) awaitBlocks(node int, count uint64) {
	from := c.firstAnswer(node)
	c.blocks(node, from+count, from+count)
}

func TestOneWayAndPartialCuts(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		cut func(*comet.Packet) bool
		// through are the nodes that must go on saving calls. Node 3 must stop answering if it is mute or deaf.
		through []int
		alone   bool
	}{
		"one node hears nothing":  {func(p *comet.Packet) bool { return p.To == 3 }, []int{0, 1}, true},
		"one node is not heard":   {func(p *comet.Packet) bool { return p.From == 3 }, []int{0, 1}, true},
		"one node is cut off":     {func(p *comet.Packet) bool { return p.From == 3 || p.To == 3 }, []int{0, 1}, true},
		"one link is cut one way": {func(p *comet.Packet) bool { return p.From == 0 && p.To == 1 }, []int{0, 1}, false},
		"a ring": {func(p *comet.Packet) bool {
			return between(p, 0, 2) || between(p, 1, 3)
		}, []int{0, 1}, false},
		"one node reaches one": {func(p *comet.Packet) bool {
			return between(p, 3, 1) || between(p, 3, 2)
		}, []int{0, 3}, false},
		"three in a line": {func(p *comet.Packet) bool {
			return p.From == 3 || p.To == 3 || between(p, 0, 2)
		}, []int{0, 1}, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSwitchboard(t, 4, nil)
			s.settle()
			s.drop(test.cut)
			if test.alone {
				// It has a transaction to send, so its links are never idle.
				call := s.nextCall()
				s.submitAs(s.gatewayKey(), 3, call)
				s.resend(0, call)
				s.until("the node stops answering", func() bool { return !s.answers(3) })
			}
			s.until("the links have failed", func() bool { return strings.Contains(s.log.String(), "i/o timeout") })
			s.awaitBlocks(0, 4)
			for _, node := range test.through {
				s.resend(node, s.nextCall())
			}
			s.heal()
			s.audit(3, s.save(3))
		})
	}
}

func TestSevenValidatorsOutlastTwoLostProposersInARow(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"dead", "silent"} {
		t.Run(fault, func(t *testing.T) {
			s := newSwitchboard(t, 7, nil)
			s.settle()
			nodes := s.all()
			slices.SortFunc(nodes, func(a, b int) int {
				return comet.NewForger(s.config(a)).Turn() - comet.NewForger(s.config(b)).Turn()
			})
			if fault == "dead" {
				s.stop(nodes[:2]...)
			}
			s.drop(func(p *comet.Packet) bool {
				return slices.Contains(nodes[:2], p.From) && (p.Kind() == "draft" || p.Kind() == "proposal")
			})
			s.awaitBlocks(nodes[2], 8)
			s.audit(nodes[2], s.save(nodes[2]))
		})
	}
}

// R3: the node with the wrong clock is needed for every block, and proposes one in three.
func TestASlowClockWhileAnotherNodeIsDown(t *testing.T) {
	c := newCluster(t, 4, func(_ int, cfg *comet.Config) { cfg.AllowFaults = true })
	c.settle()
	c.stop(3)
	c.skew(2, -2*time.Minute)
	for range 6 {
		sent := time.Now()
		height := c.save(2)
		if saved := c.blocks(2, height, height)[0].GetTimeUnixMs(); saved < sent.Add(-time.Second).UnixMilli() ||
			saved > time.Now().UnixMilli() {
			t.Fatalf("a call sent at %d was saved at %d", sent.UnixMilli(), saved)
		}
	}
}
