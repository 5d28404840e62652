package cli_test

import (
	"slices"
	"testing"

	"tidewater.example/ferry/internal/relay"
	"tidewater.example/ferry/internal/relay/rank"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// R16: the one survivor of 300 relays is on neither ledger's team.
func TestALoneSurvivorIsPutOnDuty(t *testing.T) {
	t.Parallel()
	o := testnet.New(t)
	o.OK(slices.Concat([]string{"init", "--relays", "300"}, testnet.Quick)...)
	o.Start("port.node0", "port.gateway0", "customs.node0")
	names := relay.TopologyOf(o.Network()).Roster
	roster := rank.NewRoster(names)
	o.Start(names[slices.IndexFunc(names, func(name string) bool {
		return min(roster.Rank("port", name), roster.Rank("customs", name)) >= rank.Team
	})])
	o.Expect("call port/echo customs/echo --timeout 30s --wait 80s", 0, "executed")
}
