package ledger

import (
	"testing"
	"testing/synctest"

	"tidewater.example/ferry/internal/network/light"
)

func TestANodesPiecesWaitUntilAnotherNodeBearsTheirSizeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		names := []string{"a", "b", "c", "d"}
		c := &Client{trust: light.New(light.Config{Names: names})}
		for _, name := range names {
			c.nodes = append(c.nodes, node{Node: Node{Name: name}})
		}
		together, passed := c.newLockstep(), make(chan error, 2)
		go func() { passed <- together.gauge(t.Context(), 0)(2 * loneBytes) }()
		if synctest.Wait(); len(passed) > 0 {
			t.Fatal("one node alone may go on")
		}
		go func() { passed <- together.gauge(t.Context(), 1)(loneBytes) }()
		if synctest.Wait(); len(passed) != 2 {
			t.Fatal("two nodes that are close together wait")
		}
	})
}
