package cli_test

import (
	"errors"
	"testing"

	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/wire/limit"
)

func TestR19ARouteOpensHoweverManyRotationsItsEndsHaveMissed(t *testing.T) {
	t.Parallel()
	o := testnet.New(t)
	o.OK(append([]string{"init", "--ledgers", "port,customs", "--relays", "1"}, testnet.Quick...)...)
	o.Start("port.node0", "customs.node0")
	for range limit.AnnouncedRotations + 1 {
		o.OK("admin", "rotate", "port")
		o.OK("admin", "rotate", "customs")
	}
	o.Start()
	call := []string{"call", "port/echo", "customs/echo", "--key", "late"}
	o.OK(append(call, "--detach")...)
	var wrong error
	if _, said, code := o.Try(append(call, "--wait", "10s")...); code != 0 {
		wrong = errors.New(said)
	}
	openbug.Shows(t, "Two ledgers that each miss over eight of the other's rotations lose their route", wrong)
}
