package broker_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/txn"
)

// helping is helpers that always will.
type helping func(*broker.Decodings)

func (helping) Willing() bool { return true }

func (h helping) Help(d *broker.Decodings) { h(d) }

func parseOrder(payload []byte) (any, error) {
	order, _, _ := strings.Cut(string(payload), " ")
	switch order {
	case "refuse":
		return nil, errors.New("unreadable")
	case "panic":
		panic("cannot parse")
	}
	payload[0] ^= ' '
	return payload, nil
}

func bookOrder(ctx contract.Context, call contract.Call) ([]byte, error) {
	decoded := call.Decoded.([]byte)
	if decoded[0] == 'W' && call.Waited == 0 {
		decoded[1] = '!'
		return nil, contract.ErrNotReady
	}
	ctx.Set("last", decoded)
	return fmt.Appendf(nil, "%s from %s", decoded, call.Payload), nil
}

// hubHistory sends a hub more calls than its blocks take, on many pairs of two routes, and returns those blocks.
func hubHistory(t *testing.T, c contract.Contract, helpers broker.Helpers, orders ...string) []brokertest.Block {
	ledgers := brokertest.New(t, brokertest.Terms(), brokertest.Spec{Name: "a"}, brokertest.Spec{Name: "b"},
		brokertest.Spec{Name: "hub", Services: map[string]contract.Contract{"desk": c}})
	sources, hub, random := ledgers[:2], ledgers[2], rand.New(rand.NewPCG(1, 2))
	hub.Broker.Enlist(helpers)
	hub.Env.Steps = 700
	for round := range 12 {
		for _, source := range sources {
			ops := make([]txn.Op, 600)
			for i := range ops {
				key := strconv.Itoa(round*len(ops) + i)
				ops[i] = txn.Op{
					Kind: txn.Send, Service: "echo", Key: key, Lane: uint8(random.IntN(1 + random.IntN(200))),
					Peer: contract.Address{Ledger: "hub", Service: []string{"desk", "desk", "echo"}[i%3]},
					Body: []byte(orders[random.IntN(len(orders))] + " " + source.Name + key),
				}
			}
			if round < 3 {
				source.Do(ops...)
			}
			source.Receive(hub)
		}
		hub.PartOf = round % 2
		hub.Receive(sources...)
	}
	if got := len(sources[0].Outcomes()); got != 1800 {
		t.Fatalf("a source has %d outcomes", got)
	}
	return hub.Blocks
}

func TestBlocksAreTheSameWhereverDecodeRunsAndIfExecuteDoesItsWork(t *testing.T) {
	t.Parallel()
	orders := strings.Fields("refuse panic wait" + strings.Repeat(" pay", 40))
	whole := contract.Contract{Execute: func(ctx contract.Context, call contract.Call) (_ []byte, err error) {
		if call.Decoded, err = parseOrder([]byte(string(call.Payload))); err != nil {
			return nil, err
		}
		return bookOrder(ctx, call)
	}}
	want := hubHistory(t, whole, nil, orders...)
	for name, helpers := range map[string]broker.Helpers{
		"at its turn": nil, "ahead": brokertest.Eager{}, "never begun": helping(func(*broker.Decodings) {}),
		"on other goroutines": helping(func(d *broker.Decodings) {
			for lead := range 3 {
				go d.Run(lead)
			}
		}),
	} {
		got := hubHistory(t, contract.Contract{Decode: parseOrder, Execute: bookOrder}, helpers, orders...)
		if !reflect.DeepEqual(got, want) {
			t.Errorf("%s: the blocks differ", name)
		}
	}
}

func TestABlockForeseesItsCallsWhetherTheyHaveJustArrivedOrAreStored(t *testing.T) {
	t.Parallel()
	var runs, ahead int
	hubHistory(t, contract.Contract{Execute: bookOrder, Decode: func(payload []byte) (any, error) {
		runs++
		return parseOrder(payload)
	}}, helping(func(d *broker.Decodings) {
		before := runs
		d.Run(0)
		ahead += runs - before
	}), "pay")
	const calls = 2400
	if runs-ahead > calls/100 || runs > calls*5/4 {
		t.Errorf("of %d runs for %d calls, %d were ahead", runs, calls, ahead)
	}
}

func TestABlockDoesNotWaitForAHelper(t *testing.T) {
	t.Parallel()
	var hang atomic.Bool
	hung := make(chan struct{})
	hubHistory(t, contract.Contract{Execute: bookOrder, Decode: func(payload []byte) (any, error) {
		if hang.Swap(false) {
			hung <- struct{}{}
			<-t.Context().Done()
		}
		return parseOrder(payload)
	}}, helping(func(d *broker.Decodings) {
		hang.Store(true)
		go d.Run(0)
		<-hung
	}), "pay")
}
