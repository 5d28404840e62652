package broker_test

import (
	"testing"

	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

func TestG1AKeyThatApprovesItsOwnReplacementActsAsNoService(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.twoOfThree(f.a)
	replace := setKey("admin", "fresh", registry.RoleAdmin)
	f.signs("second", replace, event.Proposed)
	ops := append([]txn.Op{{Kind: txn.Admin, Body: replace.Encode()}}, f.calls(0, "ok")...)
	f.codes(f.resultsOf(f.a.Sign("admin", ops...)), event.Done, event.Rejected)
}
