package contracttest_test

import (
	"errors"
	"testing"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/contract/contracttest"
)

func TestEscrowFollowsTheOutcome(t *testing.T) {
	mark := func(state string) func(contract.Context, contract.Outcome) error {
		return func(ctx contract.Context, outcome contract.Outcome) error {
			ctx.Set(outcome.Key, []byte(state))
			return nil
		}
	}
	network := contracttest.New(t, map[string]contract.Contract{
		"bank/pay": {
			Send: func(ctx contract.Context, call contract.Call) error {
				if len(call.Payload) == 0 {
					return errors.New("name the cargo")
				}
				ctx.Set(call.Key, []byte("locked"))
				return nil
			},
			Callback: mark("paid"), Rollback: mark("refunded"),
			Query: func(state contract.Reader, key []byte) ([]byte, error) { return state.Get(string(key)), nil },
		},
		"port/gate": {Execute: func(_ contract.Context, call contract.Call) ([]byte, error) {
			return call.Payload, nil
		}},
	})
	expect := func(key, want string) {
		t.Helper()
		if got := string(network.Query("bank/pay", []byte(key))); got != want {
			t.Errorf("escrow of %s is %q, want %q", key, got, want)
		}
	}
	call := contracttest.Call{From: "bank/pay", To: "port/gate", Payload: []byte("tea"), Timeout: time.Minute}

	outcome := network.Call(call)
	if string(outcome.Result) != "tea" || outcome.To.String() != "port/gate" {
		t.Errorf("outcome is %+v", outcome)
	}
	expect(outcome.Key, "paid")

	late, _ := network.Send(call)
	network.Wait(time.Hour)
	cancelled, _ := network.Send(call)
	if err := network.Cancel("bank/pay", cancelled); err != nil {
		t.Fatal(err)
	}
	expect(late, "locked")
	network.Settle()
	expect(late, "refunded")
	if outcomes := network.Outcomes("bank/pay"); outcomes[1].Reason != contract.Expired ||
		outcomes[2].Reason != contract.Cancelled {
		t.Errorf("outcomes are %+v", outcomes)
	}
	if _, err := network.Send(contracttest.Call{From: "bank/pay", To: "port/gate"}); err == nil ||
		err.Error() != "name the cargo" {
		t.Errorf("an empty call gave %v", err)
	}
}
