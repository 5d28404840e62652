package contracttest_test

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/contract/contracttest"
)

// listener keeps the errors that would fail a test.
type listener struct {
	testing.TB
	heard []string
}

func (l *listener) Errorf(format string, args ...any) {
	l.heard = append(l.heard, fmt.Sprintf(format, args...))
}

func inMapOrder() (keys []byte) {
	for key := range map[byte]bool{'a': true, 'b': true, 'c': true, 'd': true, 'e': true, 'f': true} {
		keys = append(keys, key)
	}
	return keys
}

var echo = contract.Address{Ledger: "port", Service: "echo"}

// exercise runs each handler of a contract twice.
func exercise(t testing.TB, c contract.Contract) *contracttest.Network {
	network := contracttest.New(t, map[string]contract.Contract{"bank/pay": c, "port/gate": {}})
	for range 2 {
		network.Call(contracttest.Call{From: "port/gate", To: "bank/pay", Payload: []byte("a")})
		network.Call(contracttest.Call{From: "bank/pay", To: "port/echo"})
		network.Call(contracttest.Call{From: "bank/pay", To: "port/gate"})
	}
	return network
}

func TestAHandlerThatDependsOnMapOrderFailsTheTest(t *testing.T) {
	type context = contract.Context
	execute := func(run func(context) ([]byte, error)) contract.Contract {
		return contract.Contract{Execute: func(ctx context, _ contract.Call) ([]byte, error) { return run(ctx) }}
	}
	write := func(ctx context, _ contract.Outcome) error {
		ctx.Set("keys", inMapOrder())
		return nil
	}
	for name, c := range map[string]contract.Contract{
		"Execute result": execute(func(context) ([]byte, error) { return inMapOrder(), nil }),
		"Execute error":  execute(func(context) ([]byte, error) { return nil, errors.New(string(inMapOrder())) }),
		"Execute send": execute(func(ctx context) ([]byte, error) {
			_, err := ctx.Send(contract.Request{To: echo, Payload: inMapOrder()})
			return nil, err
		}),
		"Send log": {Send: func(ctx context, _ contract.Call) error {
			ctx.Log(inMapOrder())
			return nil
		}},
		"Callback write": {Callback: write},
		"Rollback write": {Rollback: write},
	} {
		l := &listener{TB: t}
		exercise(l, c)
		want := strings.Fields(name)[0] + " of bank/pay is not deterministic"
		if len(l.heard) != 1 || !strings.HasPrefix(l.heard[0], want) {
			t.Errorf("%s: the test hears %q", name, l.heard)
		}
	}
}

func TestASoundHandlerPassesAndTakesEffectOnce(t *testing.T) {
	network := exercise(t, contract.Contract{
		Execute: func(ctx contract.Context, call contract.Call) ([]byte, error) {
			for _, key := range inMapOrder() {
				count, _ := strconv.Atoi(string(ctx.Get(string(key))))
				ctx.Delete(string(key))
				ctx.Set(string(key), strconv.AppendInt(ctx.Get(string(key)), int64(count+1), 10))
			}
			call.Payload[0]++
			sent, err := ctx.Send(contract.Request{To: echo, Payload: call.Payload})
			return []byte(sent.Key), err
		},
		Query: func(state contract.Reader, key []byte) ([]byte, error) { return state.Get(string(key)), nil },
	})
	count, outcomes := string(network.Query("bank/pay", []byte("a"))), network.Outcomes("bank/pay")
	if count != "2" || len(outcomes) != 6 {
		t.Errorf("two runs counted %s, and the service has %d outcomes", count, len(outcomes))
	}
}
