package process

import (
	"crypto/ed25519"
	"fmt"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/wire/route"
)

func TestASourceNeedsNoMoreNodesThanItsValidatorsQuorum(t *testing.T) {
	for name, c := range map[string]struct {
		engine                      string
		nodes, inFile, inRoot, want int
	}{
		"a newcomer with a spare":       {"comet", 5, 0, 4, 3},
		"a newcomer with none":          {"comet", 4, 0, 4, 2},
		"a newcomer that was reseated":  {"comet", 4, 0, 2, 2},
		"a founder that has shrunk":     {"comet", 8, 7, 4, 3},
		"a founder that has grown":      {"comet", 5, 1, 4, 3},
		"a peer whose root is unknown":  {"comet", 5, 4, 0, 4},
		"three validators":              {"comet", 3, 3, 3, 1},
		"seven validators":              {"comet", 7, 7, 7, 3},
		"ten validators":                {"comet", 10, 10, 10, 4},
		"four beside five spares":       {"comet", 9, 4, 4, 3},
		"seven beside a spare":          {"comet", 8, 7, 7, 5},
		"a simulated ledger":            {"sim", 1, 0, 4, 1},
		"a chain whose root is no list": {"cosmos", 3, 0, 9, 2},
	} {
		peer := &netfile.Ledger{Engine: c.engine, Validators: make([]identity.PublicKey, c.inFile)}
		for i := range c.nodes {
			node := netfile.Node{Name: fmt.Sprint("ship.node", i)}
			if c.engine == "comet" {
				node.ConsensusAddress = "ship.example:1"
			}
			peer.Nodes = append(peer.Nodes, node)
		}
		root := route.TrustRoot{Data: make([]byte, c.inRoot*ed25519.PublicKeySize)}
		if got := enoughToDeny(peer, root); got != c.want {
			t.Errorf("%s needs %d nodes, not %d", name, got, c.want)
		}
	}
}
