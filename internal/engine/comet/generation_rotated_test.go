package comet_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tidewater.example/ferry/internal/wire/registry"
)

// The empty nodes know only the first validators, whose keys no node has any more.
func TestEmptyNodesFollowARestoreAcrossARotation(t *testing.T) {
	c := tracedCluster(t, whenIdle)
	c.settle()
	set := slices.Clone(c.ledger.Validators)
	for node := range set {
		var err error
		set[node], err = c.layout.Successor(c.ledger, set[node])
		c.check(err)
	}
	c.change(registry.Change{Rotate: new(c.network.TrustRoot(c.ledger, set))})
	last := c.save(0)
	for _, node := range c.all() {
		c.blocks(node, last, last)
	}
	c.stop(c.all()...)
	for node, retired := range c.ledger.Validators {
		c.check(os.Remove(filepath.Join(c.layout.SigningKeys(c.ledger, node), retired.String()+".key")))
	}
	c.wipe(2)
	c.wipe(3)
	c.restore(0, 1)
	c.start(c.all()...)
	c.follow(2)
	c.follow(3)
	c.audit(3, c.save(3))
}
