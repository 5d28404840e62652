package cli_test

import (
	"strings"
	"testing"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestLedgersOnHostsAreReplicatedUnlessToldOtherwise(t *testing.T) {
	t.Parallel()
	for flags, want := range map[string]struct {
		engine string
		nodes  int
	}{
		"--hosts a,b,c,d":              {netfile.Comet, 4},
		"--hosts a,b,c,d --engine sim": {netfile.Sim, 1},
		"":                             {netfile.Sim, 1},
	} {
		o := testnet.New(t)
		o.OK(strings.Fields("init --base-port 7000 " + flags)...)
		if l := o.Network().Ledger("port"); l.Engine != want.engine || len(l.Nodes) != want.nodes {
			t.Errorf("init %s makes a %s ledger of %d nodes, want %v", flags, l.Engine, len(l.Nodes), want)
		}
	}
}
