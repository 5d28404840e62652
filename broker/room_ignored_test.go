package broker_test

import (
	"fmt"
	"testing"

	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

func TestR28TheAllowanceBindsAPeerThatIgnoresItsOffer(t *testing.T) {
	const blockBytes, size = 4 << 10, 32 << 10
	const allowance = 128 * blockBytes
	f := newFixture(t, brokertest.Terms())
	absent := registry.Service{
		Name: "clerk", Contract: registry.Worker, Callers: []string{"*"}, StallLimitMs: 3_600_000,
	}
	f.admin(f.b, registry.Change{SetService: &absent})
	f.b.Env.Bytes = blockBytes
	for i := range uint64(4 * allowance / size) {
		f.b.Step(f.lie(route.Cursor{}, route.Message{
			Kind: route.Call, Pair: route.Pair{From: "app", To: "clerk"}, Index: i + 1, DeadlineMs: 1 << 50,
			Body: make([]byte, size),
		}))
	}
	var wrong error
	if held := f.b.View().Routes()[0].Inbound.Bytes; held > 2*allowance {
		wrong = fmt.Errorf("inboxes that allow %d bytes hold %d", allowance, held)
	}
	openbug.Shows(t, "A peer that ignores the offer of room can fill its whole window", wrong)
}
