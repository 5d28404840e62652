package cli_test

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/ferry/internal/relay/decide"
	"tidewater.example/ferry/internal/relay/rank"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/wire/sweep"
)

// R16: the one survivor of 300 relays watches neither route, and its own turn to sweep comes after the call's deadline.
func TestALoneSurvivorDoesNotWaitForItsTurn(t *testing.T) {
	t.Parallel()
	o := testnet.New(t)
	o.OK(slices.Concat([]string{"init", "--relays", "300"}, testnet.Quick)...)
	var names []string
	for _, relay := range o.Network().Relays {
		names = append(names, relay.Name)
	}
	slices.Sort(names)
	o.Start("port.node0", "port.gateway0", "customs.node0")
	roster, now := rank.NewRoster(names), time.Duration(time.Now().UnixNano())
	for place, name := range names {
		watches := min(roster.Rank(rank.Route("port", "customs"), name),
			roster.Rank(rank.Route("customs", "port"), name)) < decide.Watchers
		if !watches && sweep.Turn(now, place, len(names)) > time.Minute {
			o.Start(name)
			break
		}
	}
	o.Expect("call port/echo customs/echo --timeout 30s --wait 80s", 0, "executed")
}
