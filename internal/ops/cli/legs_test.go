package cli_test

import (
	"slices"
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestADealIsListedByItsLegAtThePeer(t *testing.T) {
	t.Parallel()
	o := testnet.New(t)
	t.Cleanup(o.LogOnFailure)
	o.OK(slices.Concat([]string{"init", "--ledgers", "port,customs,bank", "--relays", "1"}, testnet.Quick)...)
	o.Start()
	o.Expect("call port/echo customs/echo", 0)
	o.Expect("deal port/echo customs/echo a bank/echo b", 0)
	o.Expect("calls port/echo --peer bank", 0, "port/echo -> bank/echo index 1 executed")
	o.Expect("calls port/echo", 0, "customs/echo index 2 executed", "with leg port/echo -> bank/echo index 1")

	o.Stop("bank.node0")
	o.Expect("deal port/echo customs/echo a bank/echo b --detach", 0)
	o.Expect("admin peer calls port bank", 0, "port/echo bank/echo 0 2")
}

func TestPendingPrintsOneObject(t *testing.T) {
	o := testnet.Running(t)
	var printed struct{ Calls []any }
	if o.Decode(o.OK("pending", "customs/echo", "--json"), &printed); printed.Calls == nil {
		t.Error("it has no list of calls")
	}
}
