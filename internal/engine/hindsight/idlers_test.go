package hindsight

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/ferry/internal/engine/watermark"
	"tidewater.example/ferry/internal/wire/attest"
)

// The network's processors answer 60 of a node's requests a second, however many it makes.
func TestAColdStartHearsThePeersThatItCallsFirstAndLeavesTheProcessorsFree(t *testing.T) {
	onNode(t, func(n *node) {
		const members, used, newlyCalled = 300, 20, "150"
		var called atomic.Bool
		n.tip.CheckFence = func(context.Context, uint64) error { return nil }
		n.tip.IsAwaited = func(peer string) bool { return peer == newlyCalled && called.Load() }
		processors, sources := make(chan struct{}, 1), cast("archive+")
		ask := func(context.Context, Tip) ([][]byte, error) {
			processors <- struct{}{}
			time.Sleep(time.Second / 60)
			<-processors
			return nil, nil
		}
		n.tip.Heads = map[string]uint64{}
		for i := range 4 * members {
			name := strconv.Itoa(i / 4)
			n.tip.Heads[name] = uint64(max(0, i/4+used+1-members))
			sources = append(sources, of(name, 3, Source{Name: fmt.Sprint("node ", i), Ask: ask}))
		}
		search, err := Open(n.disk, "/", attest.NewVerifiers(), Fixed(sources...))
		n.check(err)
		began, heard := time.Now(), map[string]time.Duration{}
		time.AfterFunc(10*time.Second, func() { called.Store(true) })
		n.check(search.Run(n.t.Context(), n.tip, func(found Finding) bool {
			for name := range n.tip.Heads {
				if heard[name] == 0 && found.Awaited == "" && !slices.Contains(found.Doubted, name) {
					heard[name] = time.Since(began)
				}
			}
			return true
		}))
		last := time.Since(began)
		if len(heard) != members || heard[strconv.Itoa(members-used)] > patience+time.Second ||
			heard[newlyCalled] > 11*time.Second || last < 30*time.Second || last > time.Minute {
			n.t.Errorf("it heard its least used peer after %v, a new one after %v, and %d after %v",
				heard[strconv.Itoa(members-used)], heard[newlyCalled], len(heard), last)
		}
	})
}

// A start that is not cold shares out each member's nodes, and counts those of the other shares as answers.
func TestANodeInDoubtTakesNoUnaskedNodeForAnAnswer(t *testing.T) {
	onNode(t, func(n *node) {
		n.tip.CheckFence = func(context.Context, uint64) error { return nil }
		n.tip.Continuity, n.tip.Running, n.tip.Heads = watermark.Unbroken, true, map[string]uint64{"hung": 1}
		sources := append(cast("archive+"), new(crowd).sources(showing("", 0))...)
		for i := range 4 {
			hung := of("hung", 3, showing(fmt.Sprint("hung ", i), never))
			hung.Reserve = i > 0
			sources = append(sources, hung)
		}
		if found, _ := n.start(sources...); !slices.Equal(found.Doubted, []string{"hung"}) {
			t.Errorf("it doubts %q", found.Doubted)
		}
	})
}
