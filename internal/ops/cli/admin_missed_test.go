package cli_test

import (
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/wire/limit"
)

func TestR19ARouteOpensHoweverManyRotationsItsEndsHaveMissed(t *testing.T) {
	t.Parallel()
	for name, met := range map[string]bool{"with no keys": false, "with old keys": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := testnet.New(t)
			t.Cleanup(o.LogOnFailure)
			o.OK(append([]string{"init", "--ledgers", "port,customs", "--relays", "1"}, testnet.Quick...)...)
			o.Start("port.node0", "customs.node0")
			if met {
				o.Start()
				o.Eventually("call port/echo customs/echo", "executed")
				o.Stop(o.Network().Relays[0].Name)
			}
			for range limit.AnnouncedRotations + 1 {
				o.OK("admin", "rotate", "port")
				o.OK("admin", "rotate", "customs")
			}
			o.Start()
			o.Eventually("call port/echo customs/echo --key late", "executed")
			o.Eventually("call customs/echo port/echo --key late", "executed")
		})
	}
}
