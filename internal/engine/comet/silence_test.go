package comet_test

import (
	"strings"
	"sync/atomic"
	"testing"

	"tidewater.example/ferry/internal/engine/comet/mesh"
)

// The node's links stay up, so only the probes can find it.
func TestAProposerThatSaysNothingIsFoundSilent(t *testing.T) {
	c := newCluster(t, 4, nil)
	var hung atomic.Bool
	c.stop(3)
	c.ctx = mesh.WithTamper(c.ctx, 0, func(_ int, message []byte) []byte {
		if hung.Load() {
			return nil
		}
		return message
	})
	c.start(3)
	c.save(3)
	hung.Store(true)
	isSilent := func() bool {
		log := c.log.String()
		return strings.LastIndex(log, `"a node is silent" node=0 peer=bank.node3`) >
			strings.LastIndex(log, `"heard a node again" node=0 peer=bank.node3`)
	}
	c.until("it is found silent", isSilent)
	c.save(0)
	hung.Store(false)
	c.until("it is heard again", func() bool { return !isSilent() })
}
