// Package wiretap_test records all that a registered relay can get from a network under load, while its
// blocks are reorganised and its validators and keys change, and searches the record for the calls (P7).
package wiretap_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	simv1 "tidewater.example/ferry/api/ferry/sim/v1"
	"tidewater.example/ferry/api/ferry/sim/v1/simv1connect"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/testkit/turn"
	"tidewater.example/ferry/internal/transport/rpc"
	"tidewater.example/ferry/internal/wire/envelope"
)

// The marker is in every service's name, key, payload, result and reason.
const (
	marker  = "xyzzyplugh"
	service = marker + "-desk"
)

func TestMain(m *testing.M) {
	desk := contract.Contract{Execute: func(_ contract.Context, call contract.Call) ([]byte, error) {
		if len(call.Payload)%2 == 1 {
			return nil, errors.New(marker + " is refused")
		}
		return []byte(marker + " is granted"), nil
	}}
	testnet.Main(m, map[string]contract.Contract{"desk": desk, "hub": hubContract})
}

func TestP7ARelayLearnsNothingOfAnyCall(t *testing.T) {
	n := start(t)
	ctx, stop := context.WithCancel(n.ctx)
	var running sync.WaitGroup
	finish := func() { stop(); running.Wait() }
	defer finish()
	n.wiretap(ctx, &running)
	n.load(ctx, &running)
	n.progress()

	n.reorganise("bank")
	n.progress()
	for _, ledger := range []string{"bank", "customs"} {
		n.expectNewKey(ledger, func() { n.Expect("admin rotate "+ledger, 0) })
		var printed string
		n.expectNewKey(ledger, func() { printed = n.OK("admin", "reencrypt", ledger) })
		if key := envelope.NewKey(n.key(ledger + ".node0")).Public.String(); !strings.Contains(printed, key) {
			t.Errorf("the new key of %s is %s, and its admin was told: %s", ledger, key, printed)
		}
	}

	// A validator that comes back with nothing but its identity and signing keys gets the key from the others.
	key := n.key("customs.node0")
	n.lose([]string{"customs.node3"}, n.Layout.DecryptionKeys, n.Layout.NodeData)
	n.until("the empty validator has the key", func() bool { return n.key("customs.node3") == key })
	n.progress()

	// Both ends lose their keys at once, with calls in flight, so neither can read what the other has sent.
	n.expectNewKey("customs", func() {
		n.lose([]string{"bank.node0", "customs.node0", "customs.node1", "customs.node2", "customs.node3"},
			n.Layout.DecryptionKeys)
	})

	finish()
	n.checkEveryCallSettledOnce()
	n.checkTape()
	n.checkNoSecretIsInData()
}

// network is a simulated ledger and a replicated one, with a relay that carries and one that listens.
type network struct {
	*testnet.Operator
	ctx     context.Context
	clients map[string]*client.Client
	tape    tape
	// settled counts the outcomes that apps have heard, by their ledger.
	settled map[string]*atomic.Uint64
	// stolen are all keys that the ledgers have had. Only the checks use them.
	stolen []*envelope.Key
}

func start(t *testing.T) *network {
	turn.Wait(t, 12)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	n := &network{
		Operator: testnet.New(t), ctx: ctx, clients: map[string]*client.Client{}, settled: map[string]*atomic.Uint64{},
	}
	t.Cleanup(n.LogOnFailure)
	services := []netfile.Service{
		{Name: service, Contract: "desk", Callers: []string{"*"}},
		{Name: hub, Contract: "hub", Callers: []string{"*"}},
		{Name: clerk, Contract: "worker", Callers: []string{"*"}},
	}
	network, err := netfile.Generate(n.Layout, netfile.Plan{Name: "tapped", Relays: 1, Ledgers: []netfile.LedgerPlan{
		{Ledger: netfile.Ledger{Name: "bank", BlockMS: 50, FinalityMS: 150, Services: services}},
		{Ledger: netfile.Ledger{Name: "customs", Engine: netfile.Comet, BlockMS: 100, Services: services}},
	}})
	n.Must(err)
	n.Start()
	for _, ledger := range network.Ledgers {
		token, err := identity.LoadToken(n.Layout.Token(ledger.Name, netfile.AppToken))
		n.Must(err)
		c, err := client.Open(n.Layout.File, ledger.Name, token)
		n.Must(err)
		t.Cleanup(c.Close)
		n.clients[ledger.Name], n.settled[ledger.Name] = c, new(atomic.Uint64)
	}
	return n
}

func other(ledger string) string {
	return map[string]string{"bank": "customs", "customs": "bank"}[ledger]
}

func (n *network) dial(
	connect func(rpc.ClientConfig) (*rpc.Client, error), node netfile.Node, keyFile string,
) *rpc.Client {
	key, err := identity.LoadKey(keyFile)
	n.Must(err)
	link, err := connect(rpc.ClientConfig{Address: node.Address, Server: node.Key, Key: key})
	n.Must(err)
	n.Cleanup(link.Close)
	return link
}

// wiretap uses the honest relay's own key, at every node.
func (n *network) wiretap(ctx context.Context, running *sync.WaitGroup) {
	n.tape.answered = map[string]bool{}
	for _, ledger := range n.Network().Ledgers {
		for _, node := range ledger.Nodes {
			t := &tap{
				&n.tape, n.dial(rpc.NewMuxClient, node, n.Layout.ProcessKey("relay-0")), []string{other(ledger.Name)},
			}
			for _, work := range []func(context.Context){t.listen, t.ask} {
				running.Go(func() {
					for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
						work(ctx)
					}
				})
			}
		}
	}
}

// load keeps a call in flight on each of several lanes, both ways. Lane 0's are too large to be held.
// A call that has begun is seen through, so that none is open when all have returned.
func (n *network) load(ctx context.Context, running *sync.WaitGroup) {
	for from, c := range n.clients {
		for lane := range uint8(32) {
			running.Go(func() {
				for index := uint64(1); ctx.Err() == nil; index++ {
					padding := int(index % 2)
					if lane == 0 {
						padding += 50 << 10
					}
					call := client.Call{
						From: from + "/" + service, To: other(from) + "/" + service, Lane: lane,
						Key:     fmt.Sprint(marker, lane, "-", index),
						Payload: append([]byte(marker), make([]byte, padding)...),
					}
					got, err := c.Call(n.ctx, call)
					want := marker + []string{" is granted", " is refused"}[index%2]
					if err != nil || got.GetIndex() != index || string(got.GetResult()) != want {
						n.Errorf("call %s of %s ended with %v, %v", call.Key, from, got, err)
						return
					}
					n.settled[from].Add(1)
				}
			})
		}
	}
}

func (n *network) until(what string, holds func() bool) {
	n.Helper()
	for ; !holds(); time.Sleep(20 * time.Millisecond) {
		if n.ctx.Err() != nil || n.Failed() {
			n.Fatalf("gave up waiting until %s", what)
		}
	}
}

// progress returns when more calls have settled both ways than were in flight.
func (n *network) progress() {
	n.Helper()
	for ledger, settled := range n.settled {
		goal := settled.Load() + 40
		n.until("calls of "+ledger+" settle", func() bool {
			n.key(ledger + ".node0")
			return settled.Load() >= goal
		})
	}
}

// key returns the one key that a node holds, or zero, and steals all that it holds.
func (n *network) key(node string) (only envelope.Secret) {
	files, _ := filepath.Glob(filepath.Join(n.Layout.DecryptionKeys(node), "*"))
	for _, file := range files {
		if stored, _ := os.ReadFile(file); len(stored) == len(only) {
			secret := envelope.Secret(stored)
			if !slices.ContainsFunc(n.stolen, func(k *envelope.Key) bool { return k.Secret == secret }) {
				n.stolen = append(n.stolen, envelope.NewKey(secret))
			}
			if len(files) == 1 {
				only = secret
			}
		}
	}
	return only
}

// expectNewKey wants a change to end in a new key, the old one deleted, and the peer encrypting to the new.
func (n *network) expectNewKey(ledger string, change func()) {
	n.Helper()
	var none, old, next envelope.Secret
	n.until(ledger+" has one key", func() bool { old = n.key(ledger + ".node0"); return old != none })
	change()
	n.until(ledger+" has a new key", func() bool {
		next = n.key(ledger + ".node0")
		return next != none && next != old
	})
	n.progress()
}

func (n *network) lose(nodes []string, dirs ...func(node string) string) {
	for _, node := range nodes {
		n.Group.Process(node).Kill()
		for _, dir := range dirs {
			n.Must(os.RemoveAll(dir(node)))
		}
	}
	n.Start()
}

func (n *network) reorganise(ledger string) {
	control := simv1connect.NewControlServiceClient(n.dial(rpc.NewClient, n.Network().Ledger(ledger).Nodes[0],
		n.Layout.AdminKey(ledger)).Client)
	n.until("a reorg drops transactions", func() bool {
		response, err := control.Reorg(n.ctx, &simv1.ReorgRequest{Depth: 2, Drop: 0.5, Seed: 1})
		n.Must(err)
		return response.GetDroppedTransactions() > 0
	})
}

func (n *network) checkEveryCallSettledOnce() {
	for from, settled := range n.settled {
		var saved, decided uint64
		for lane := range uint32(32) {
			pair := &ferryv1.Pair{From: from + "/" + service, To: other(from) + "/" + service, Lane: lane}
			source, err := n.clients[from].Pairs(n.ctx, pair)
			n.Must(err)
			destination, err := n.clients[other(from)].Pairs(n.ctx, pair)
			n.Must(err)
			saved, decided = saved+source[0].GetOutbound(), decided+destination[0].GetInbound()
		}
		if saved != settled.Load() || decided != saved {
			n.Errorf("%s saved %d calls, its peer decided %d, and apps heard %d outcomes", from, saved, decided,
				settled.Load())
		}
	}
}

func (n *network) checkNoSecretIsInData() {
	n.Must(n.Group.Stop())
	n.Must(filepath.WalkDir(n.Layout.Dir, func(path string, entry os.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || strings.HasPrefix(path, n.Layout.Keys) {
			return err
		}
		stored, err := os.ReadFile(path)
		for _, key := range n.stolen {
			if bytes.Contains(stored, key.Secret[:]) {
				n.Errorf("%s holds a decryption key", path)
			}
		}
		return err
	}))
}
