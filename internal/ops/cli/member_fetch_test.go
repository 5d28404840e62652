package cli_test

import (
	"testing"

	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// The fetched file must list the first validators, since a node derives its genesis from them.
func TestAFetchedMachineStartsFromThePresentValidatorsAndDatesThem(t *testing.T) {
	o, machine := soleMember(t, "--engine", "comet"), testnet.New(t)
	o.Expect("admin rotate port", 0)
	machine.Succeeds("member fetch " + rollOf(o))
	fetched, roots := machine.Network(), o.Network().Ledger("port").Roots()
	anchor, err := light.OriginOf(fetched.Name, fetched.Ledger("port")).KeptIn(machine.Layout).Anchor()
	if o.Must(err); !anchor.Root.Equal(roots[1]) || anchor.Seen.IsZero() {
		t.Errorf("it trusts %s as of %v, want %s with a date", light.Fingerprint(anchor.Root), anchor.Seen,
			light.Fingerprint(roots[1]))
	}
}
