package node_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/examples/notary"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/node"
)

var options = node.Options{
	Verifiers: map[string]chain.Verifier{notary.Kind: notary.Verifier{}},
	Engines: []chain.Engine{{Name: "notary", Open: func(ctx context.Context, config chain.Config) (chain.Chain, error) {
		if config.Nodes[config.Index].Settings["link"] != "unreliable" {
			return nil, errors.New("the node's settings did not arrive")
		}
		ledger, err := notary.Start(ctx, config.Spec, config.Key)
		return unreliable{ledger}, err
	}}},
}

func TestMain(m *testing.M) { testnet.MainOf(m, func() { node.Run(options) }) }

// unreliable is a chain whose node is down for a tenth of each second. It also loses a fifth of what
// is submitted, and fails a few reads at other times.
type unreliable struct{ chain.Chain }

func down(chance float64) error {
	if time.Now().UnixMilli()%1000 < 100 || rand.Float64() < chance {
		return errors.New("the node is down")
	}
	return nil
}

func (u unreliable) Submit(ctx context.Context, txs []*broker.Tx) error {
	if err := down(0); err != nil || rand.Float64() < 0.2 {
		return err
	}
	return u.Chain.Submit(ctx, txs)
}

func (u unreliable) Block(ctx context.Context, height uint64) (*chain.Block, error) {
	block, err := u.Chain.Block(ctx, height)
	return block, errors.Join(err, down(0))
}

func (u unreliable) State(ctx context.Context, height uint64) (chain.State, error) {
	state, err := u.Chain.State(ctx, height)
	return unreliableState{state}, err
}

type unreliableState struct{ chain.State }

func (u unreliableState) Get(ctx context.Context, key []byte) ([]byte, error) {
	if err := down(0.001); err != nil {
		return nil, err
	}
	return u.State.Get(ctx, key)
}

// generate makes a network of the notary ledger port and the simulated ledger customs.
func generate(o *testnet.Operator, engine string) {
	echo := []netfile.Service{{Name: "echo", Contract: broker.Echo, Callers: []string{"*"}}}
	root := &netfile.TrustRoot{Kind: notary.Kind, Data: []byte("to be the node's key")}
	network, err := netfile.Generate(o.Layout, netfile.Plan{Name: "test", Relays: 2, Ledgers: []netfile.LedgerPlan{
		{
			Ledger:         netfile.Ledger{Name: "port", Engine: engine, BlockMS: 10, TrustRoot: root, Services: echo},
			ValidatorCount: 1,
		},
		{Ledger: netfile.Ledger{Name: "customs", BlockMS: 50, FinalityMS: 10, Services: echo}},
	}})
	o.Must(err)
	port := network.Ledger("port")
	port.TrustRoot.Data, port.Nodes[0].Chain = port.Nodes[0].Key[:], map[string]string{"link": "unreliable"}
	o.Must(network.Write(o.Layout.File))
}

func TestCallsCrossAnAttachedLedgerOnceWhileItsNodeFails(t *testing.T) {
	const senders, callsEach = 64, 5
	o := testnet.New(t)
	o.LogOnFailure()
	generate(o, "notary")
	o.Start()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()

	var mu sync.Mutex
	var sending sync.WaitGroup
	indexes := map[string][]uint64{}
	peers := map[string]string{"port": "customs", "customs": "port"}
	for from, to := range peers {
		token, err := identity.LoadToken(o.Layout.Token(from, netfile.AppToken))
		o.Must(err)
		app, err := client.Open(o.Layout.File, from, token)
		o.Must(err)
		defer app.Close()
		for sender := range senders {
			sending.Go(func() {
				for i := range callsEach {
					key := fmt.Sprintf("%s-%d-%d", from, sender, i)
					status, err := app.Call(ctx,
						client.Call{From: "echo", To: to + "/echo", Key: key, Payload: []byte(key)})
					if err != nil || status.GetVerdict() != ferryv1.Verdict_VERDICT_EXECUTED ||
						string(status.GetResult()) != key {
						t.Errorf("call %s ended as %v, with error %v", key, status, err)
						return
					}
					mu.Lock()
					indexes[from] = append(indexes[from], status.GetIndex())
					mu.Unlock()
				}
			})
		}
	}
	sending.Wait()
	for from, to := range peers {
		slices.Sort(indexes[from])
		for i, index := range indexes[from] {
			if index != uint64(i+1) {
				t.Fatalf("the calls from %s have the indexes %v", from, indexes[from])
			}
		}
		total := fmt.Sprint(senders * callsEach)
		o.Eventually("status "+from+"/echo "+to+"/echo", "outbound "+total, "callback "+total, "inbound "+total)
	}
}

func TestABinaryWithoutTheEngineSaysSo(t *testing.T) {
	o := testnet.New(t)
	generate(o, "other")
	o.Expect("validate", 0, "port other")
	o.Expect("ledger port", 1, `this binary has no engine "other"`, "docs/internals/engines.md")
}

func TestLoadSpecGivesTheGenesisWithItsTrustRoot(t *testing.T) {
	o := testnet.New(t)
	generate(o, "notary")
	spec, err := node.LoadSpec(o.Layout.File, "port", options)
	o.Must(err)
	o.Must(spec.NewBroker().Genesis(broker.MemoryStore{}, spec.Genesis))
	if key := o.Network().Ledger("port").Nodes[0].Key; string(spec.Genesis.Root.Data) != string(key[:]) {
		t.Errorf("the trust root is %v, want the key %s", spec.Genesis.Root, key)
	}
	if _, err := node.LoadSpec(o.Layout.File, "nowhere", options); err == nil {
		t.Error("a ledger that the file lacks has a spec")
	}
}
