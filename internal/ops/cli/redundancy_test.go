package cli_test

import (
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

// The ledger still makes blocks, and the next restart of any other validator would halt it.
func TestDoctorNamesAValidatorThatFollowsButDoesNotSign(t *testing.T) {
	o := testnet.Running(t, "--ledgers", "port", "--engine", "comet", "--relays", "1", "--block-ms", "100")
	o.Eventually("doctor", "0 problems")

	keys, aside := o.Layout.SigningKeys(o.Network().Ledger("port"), 2), filepath.Join(o.TempDir(), "validators")
	o.Stop("port.node2")
	o.Eventually("doctor", "one more failure halts it")
	o.Eventually("status", "up, but not port.node2", "one more failure halts it")
	diagnoses(o, "process down: port.node2; lost redundancy: port")
	o.Must(os.Rename(keys, aside))
	o.Must(os.Mkdir(keys, 0o700))
	o.Start("port.node2")
	o.Eventually("doctor", "lost redundancy", `3 of its 4 validators sign`, `not signing: ["port.node2"]`)

	o.Must(os.Remove(keys))
	o.Must(os.Rename(aside, keys))
	o.Eventually("doctor", "0 problems")

	o.Stop("port.node2", "port.node3")
	o.Eventually("doctor", "ledger: port", "no answer comes from port.node2, port.node3:")
}

func TestDoctorNamesASuspendedRouteUntilItIsResumed(t *testing.T) {
	o := testnet.Running(t)
	o.OK("admin", "peer", "suspend", "port", "customs")
	o.Eventually("doctor", "suspended route: port -> customs", "ferry admin peer resume port customs", "1 problem")
	o.Expect("status", 0, "port -> customs", "SUSPENDED")
	o.OK("admin", "peer", "resume", "port", "customs")
	o.Eventually("doctor", "0 problems")
}
