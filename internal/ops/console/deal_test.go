package console_test

import (
	"slices"
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestATraceShowsEachLegOfADeal(t *testing.T) {
	o := testnet.New(t)
	o.OK(slices.Concat([]string{"init", "--ledgers", "bank,port,customs", "--relays", "1"}, testnet.Quick)...)
	o.Start()
	o.Expect("admin service add customs/desk worker --callers bank/echo --stall-limit 10m", 0)
	o.Expect("deal bank/echo port/echo a customs/desk b --terms cash-on-delivery --key k --detach", 0)
	page := browse(o, serve(o))
	page.trace("k")
	page.shows("traces", "Legs port/echo, index 1; customs/desk, index 1", "prepared port done",
		"prepared customs waiting", "Waits for the vote of customs", "Terms cash-on-delivery")
	o.Expect("cancel bank/echo k", 0)
	page.shows("traces", "rolled back: cancelled", "settled bank rolled back")
}
