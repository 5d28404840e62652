package cli_test

import (
	"strings"
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

// R14: the runbook's answer to stolen validator keys, with a call and the rotation still on the route.
func TestARouteGoesOnAfterItsTrustRootIsReplacedByHand(t *testing.T) {
	for _, engine := range []string{"sim", "comet"} {
		t.Run(engine, func(t *testing.T) {
			o := testnet.Running(t, "--engine", engine, "--validators", "1")
			o.Expect("call port/echo customs/echo", 0, "executed")
			heal := o.Partition("k")
			var rotated struct{ Details struct{ Validators []string } }
			o.Decode(o.OK("admin", "rotate", "port", "--json"), &rotated)
			o.Expect("admin peer trust customs port --validators "+strings.Join(rotated.Details.Validators, ","), 0,
				"peer reseal port customs")
			heal()
			o.Eventually("doctor", "neglected route: port -> customs")

			o.Expect("admin peer reseal port customs", 0, "final at height")
			o.Eventually("trace k", "verdict executed", "done settled")
			o.Expect("admin peer reseal port customs", 0, "already so")
		})
	}
}
