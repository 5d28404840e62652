package contracttest_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/contract/contracttest"
)

func answerDecoded(_ contract.Context, call contract.Call) ([]byte, error) {
	return call.Decoded.([]byte), nil
}

// inOneBlock has a contract execute a call for each payload.
func inOneBlock(t testing.TB, c contract.Contract, payloads ...string) []contract.Outcome {
	network := contracttest.New(t, map[string]contract.Contract{"bank/pay": c, "port/gate": {}})
	for _, payload := range payloads {
		call := contracttest.Call{From: "port/gate", To: "bank/pay", Payload: []byte(payload)}
		if _, err := network.Send(call); err != nil {
			t.Fatal(err)
		}
	}
	network.Settle()
	return network.Outcomes("port/gate")
}

func TestADecodeThatDependsOnWhenItRunsFailsTheTest(t *testing.T) {
	var booked atomic.Bool
	book := func(ctx contract.Context, call contract.Call) ([]byte, error) {
		if string(call.Payload) == "first" {
			booked.Store(true)
			return nil, nil
		}
		return answerDecoded(ctx, call)
	}
	unlessBooked := func(otherwise func() (any, error)) func([]byte) (any, error) {
		return func(payload []byte) (any, error) {
			if string(payload) == "first" || booked.Load() {
				return payload, nil
			}
			return otherwise()
		}
	}
	for name, decode := range map[string]func([]byte) (any, error){
		"map order": func([]byte) (any, error) { return inMapOrder(), nil },
		"value":     unlessBooked(func() (any, error) { return []byte("early"), nil }),
		"error":     unlessBooked(func() (any, error) { return nil, errors.New("early") }),
		"panic":     unlessBooked(func() (any, error) { panic("early") }),
	} {
		booked.Store(false)
		l := &listener{TB: t}
		inOneBlock(l, contract.Contract{Decode: decode, Execute: book}, "first", "second")
		if len(l.heard) != 1 || !strings.HasPrefix(l.heard[0], "Decode or Execute of bank/pay is not deterministic") {
			t.Errorf("%s: the test hears %q", name, l.heard)
		}
	}
}

func TestASoundDecodeEndsACallAsExecuteWould(t *testing.T) {
	outcomes := inOneBlock(t, contract.Contract{Execute: answerDecoded, Decode: func(payload []byte) (any, error) {
		switch string(payload) {
		case "junk":
			return nil, errors.New("unreadable")
		case "bomb":
			panic("boom")
		}
		payload[0]++
		return payload, nil
	}}, "a", "junk", "bomb")
	var got []string
	for _, outcome := range outcomes {
		got = append(got, outcome.Reason.String()+" "+string(outcome.Result))
	}
	if joined := strings.Join(got, ", "); joined != "executed b, refused unreadable, failed panic: boom" {
		t.Error(joined)
	}
}
