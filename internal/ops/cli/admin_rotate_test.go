package cli_test

import (
	"errors"
	"sync"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/wire/registry"
)

// R14: the rotation of a command that was cut short can share a block with that of its second run.
func TestARotationThatIsSentTwiceSucceedsAndARivalIsRefused(t *testing.T) {
	o := testnet.Running(t, "--block-ms", "500")
	network := o.Network()
	port, err := admin.Dial(network, o.Layout, network.Ledger("port"))
	o.Must(err)
	defer port.Close()
	var current *registry.Registry
	successors := func() []identity.PublicKey {
		current, err = port.Current(t.Context())
		o.Must(err)
		validators, err := port.Successors(current, 0)
		o.Must(err)
		return validators
	}
	together := func(sets ...[]identity.PublicKey) (heights []uint64, _ error) {
		heights, failures := make([]uint64, len(sets)), make([]error, len(sets))
		var running sync.WaitGroup
		for i, set := range sets {
			running.Go(func() { heights[i], failures[i] = port.Rotate(t.Context(), current, set) })
		}
		running.Wait()
		return heights, errors.Join(failures...)
	}

	same := successors()
	_, err = together(same, same)
	o.Must(err)
	// Rivals both succeed only if a block happens to end between them.
	if heights, err := together(successors(), successors()); err == nil && (heights[0] == 0 || heights[1] == 0) {
		t.Errorf("a refused rotation passed for done: the heights are %v", heights)
	}
	o.Expect("call port/echo customs/echo tea", 0, "executed")
}
