package hindsight

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/ferry/internal/engine/watermark"
	"tidewater.example/ferry/internal/transport/rpc"
)

// crowd is many members of four nodes each, of which the first is the asker's share.
type crowd struct {
	mu                    sync.Mutex
	asked, open, mostOpen int
}

const crowdMembers = 400

// sources has the last member's share answer as given, and its other nodes show a block.
func (c *crowd) sources(last Source, shown ...[]byte) (sources []Source) {
	for i := range 4 * crowdMembers {
		answer := showing("", 600*time.Millisecond)
		if i == 4*(crowdMembers-1) {
			answer = last
		} else if i/4 == crowdMembers-1 {
			answer = showing("", 600*time.Millisecond, shown...)
		}
		ask := func(ctx context.Context, tip Tip) ([][]byte, error) {
			c.count(1, 1)
			defer c.count(0, -1)
			return answer.Ask(ctx, tip)
		}
		sources = append(sources, of(fmt.Sprint(i/4), 3, Source{Name: fmt.Sprint(i), Reserve: i%4 != 0, Ask: ask}))
	}
	return sources
}

func (c *crowd) count(asked, open int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.asked, c.open, c.mostOpen = c.asked+asked, c.open+open, max(c.mostOpen, c.open+open)
}

func TestOnlyAColdStartAsksEveryNodeOfManyMembers(t *testing.T) {
	for continuity, want := range map[watermark.Continuity]int{watermark.Unbroken: crowdMembers, 0: 4 * crowdMembers} {
		onNode(t, func(n *node) {
			var c crowd
			n.tip.Continuity = continuity
			found, _ := n.start(c.sources(showing("", 0))...)
			if c.asked != want || c.mostOpen > want/waves || len(found.Unknown) > 0 {
				n.t.Errorf("it asked %d, %d at once, and went on without %d", c.asked, c.mostOpen, len(found.Unknown))
			}
		})
	}
}

func TestAMembersOtherNodesAreAskedIfItsShareDoesNotAnswer(t *testing.T) {
	down := Source{Ask: func(context.Context, Tip) ([][]byte, error) { return nil, errors.New("down") }}
	for _, share := range []Source{down, showing("", never)} {
		onNode(t, func(n *node) {
			n.tip.Continuity = watermark.Unbroken
			if found, took := n.start(new(crowd).sources(share, n.block(9, ago(0)))...); found.Proof == nil {
				n.t.Errorf("it went on after %v", took)
			}
		})
	}
}

func TestAMemberAmongManyIsHeardOnceItIsBack(t *testing.T) {
	onNode(t, func(n *node) {
		n.tip.Continuity = watermark.Unbroken
		back := time.Now().Add(time.Minute)
		found, took := n.start(manyMembers(func(context.Context, Tip) ([][]byte, error) {
			if time.Now().Before(back) {
				return nil, errors.New("down")
			}
			return nil, nil
		})...)
		if found.Awaited != "" || took > 2*time.Minute {
			n.t.Errorf("after %v: %.200q", took, found.Awaited)
		}
	})
}

// A processor shares its time among the requests that it holds, and gives up on one as a handshake does.
type processor struct {
	perSecond           int
	open, asked, failed atomic.Int64
}

func (m *processor) ask(context.Context, Tip) ([][]byte, error) {
	const step = 100 * time.Millisecond
	m.asked.Add(1)
	m.open.Add(1)
	defer m.open.Add(-1)
	eachStep := step.Seconds() * float64(m.perSecond)
	for began, done := time.Now(), 0.0; done < 1; done += eachStep / float64(m.open.Load()) {
		if time.Sleep(step); time.Since(began) > rpc.HandshakeTimeout {
			m.failed.Add(1)
			return nil, context.DeadlineExceeded
		}
	}
	return nil, nil
}

func manyMembers(ask func(context.Context, Tip) ([][]byte, error)) (sources []Source) {
	for i := range 4 * crowdMembers {
		sources = append(sources, of(fmt.Sprint(i/4), 3, Source{Name: fmt.Sprint(i), Reserve: i%4 != 0, Ask: ask}))
	}
	return sources
}

func TestSlowAnswersBringNoMoreRequests(t *testing.T) {
	for _, perSecond := range []int{2, 5, 10, 40} {
		onNode(t, func(n *node) {
			n.tip.Continuity = watermark.Unbroken
			m := &processor{perSecond: perSecond}
			found, took := n.start(manyMembers(m.ask)...)
			time.Sleep(askWithin)
			if m.asked.Load() > crowdMembers*11/10 || m.failed.Load() > 0 || len(found.Unknown) > 0 {
				n.t.Errorf("at %d a second it asked %d times, of which %d timed out, and went on without %d after %v",
					perSecond, m.asked.Load(), m.failed.Load(), len(found.Unknown), took)
			}
		})
	}
}

func TestManyMembersThatAreFarOrSilentDelayAStartBySeconds(t *testing.T) {
	const far = 1200 * time.Millisecond
	for delay, most := range map[time.Duration]time.Duration{far: 15 * time.Second, never: time.Minute} {
		onNode(t, func(n *node) {
			n.tip.Continuity = watermark.Unbroken
			sources := manyMembers(showing("", delay).Ask)
			if delay == never {
				sources = append(sources, of("bank", 1, showing("bank", 0))) // No start goes on without any member.
			}
			if _, took := n.start(sources...); took > most {
				n.t.Errorf("with answers after %v it went on after %v", delay, took)
			}
		})
	}
}
