package hindsight

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"tidewater.example/ferry/internal/engine/watermark"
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
