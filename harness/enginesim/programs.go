package main

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/enginesim/judge"
	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/gateway"
	"tidewater.example/ferry/internal/host/keyring"
	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/relay"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/live"
	"tidewater.example/ferry/internal/wire/attest"
)

// found makes the network file and the keys, and a machine for each process.
func (w *world) found() {
	plan := func(name string, validators int, emptyBlocks bool) netfile.LedgerPlan {
		return netfile.LedgerPlan{ValidatorCount: validators, GatewayCount: 2, Ledger: netfile.Ledger{
			Name: name, Engine: netfile.Comet, BlockMS: int(w.shape.interval.Milliseconds()), BlockMiB: 2,
			BlockSteps: w.shape.blockSteps, EmptyBlocks: &emptyBlocks, Rules: w.rules,
			Services: append(fickleServices(),
				netfile.Service{Name: "count", Contract: "count", Callers: []string{"*"}}),
		}}
	}
	var err error
	w.layout = netfile.In(".")
	w.file, err = netfile.Generate(w.layout, netfile.Plan{
		Name: "simulated", Relays: 1, Hosts: []string{"192.0.2.1"}, BasePort: 2000,
		Ledgers: []netfile.LedgerPlan{plan("bank", w.shape.validators, w.shape.emptyBlocks), plan("port", 1, false)},
	})
	must(err)

	bank, port := w.file.Ledger("bank"), w.file.Ledger("port")
	for i := range bank.Nodes {
		w.validators = append(w.validators, w.newValidator(i))
	}
	w.ballots, w.blocks, w.calls = judge.NewBallots(len(w.validators)), judge.NewBlocks(w.keys()), judge.NewCalls()
	w.validators[0].becomeLiar(w.shape.lies)
	w.others = []*machine{w.newGateway(bank, 0), w.newGateway(bank, 1), w.newRelay(), w.newNode(port, 0)}
}

func (w *world) key(process string) ed25519.PrivateKey {
	key, err := identity.LoadKey(w.layout.ProcessKey(process))
	must(err)
	return key
}

func (w *world) newNode(l *netfile.Ledger, index int) *machine {
	self := l.Nodes[index]
	m, key := w.newMachine(self.Name, self.Address, self.ConsensusAddress), w.key(self.Name)
	peer := &w.file.Ledgers[0]
	if peer.Name == l.Name {
		peer = &w.file.Ledgers[1]
	}
	askPeer := func(ctx context.Context, tip hindsight.Tip) ([][]byte, error) {
		return sighting.Ask(ctx, oneOf(ledger.NodesOf(peer)...), key,
			sighting.Question{Ledger: l.Name, Height: tip.Height, Head: tip.Heads[peer.Name]})
	}
	config := comet.Config{
		Network: w.file.Name, Ledger: l.Name, Genesis: w.file.Genesis(l), GenesisTime: time.UnixMilli(l.GenesisUnixMS),
		Contracts: map[string]contract.Contract{"count": w.counter(), "fickle": fickle},
		Interval:  l.Interval(), BlockSteps: l.BlockSteps, BlockBytes: l.BlockBytes(),
		EmptyBlocks: l.MakesEmptyBlocks(),
		Key:         key, ValidatorKeys: w.layout.SigningKeys(l, index), Watermark: keysDir + "/watermark",
		DataDir: dataDir, Disk: m.disk, Logger: m.logger(),
		Sources: hindsight.Fixed(hindsight.Source{Name: peer.Name, Ask: askPeer}, hindsight.Proceeding()),
		Sightings: sighting.Config{
			File: self.Name + ".json", Ledger: l.Name,
			LedgersOf: func(identity.PublicKey) []string { return []string{peer.Name} },
		},
		Keyring: keyring.Config{
			Dir: w.layout.DecryptionKeys(self.Name), Key: key,
			Siblings: live.Of(slices.Delete(ledger.NodesOf(l), index, index+1)),
		},
	}
	for _, n := range l.Nodes {
		config.Nodes = append(config.Nodes,
			comet.Node{Name: n.Name, Address: n.Address, ConsensusAddress: n.ConsensusAddress, Key: n.Key})
	}
	m.program = func(ctx context.Context) error {
		config.Verifiers, config.Listener = attest.NewVerifiers(), w.network.listen(m, self.Address)
		config.ConsensusListener = w.network.listen(m, self.ConsensusAddress)
		return comet.Run(ctx, config)
	}
	return m
}

// counter answers a call with its payload and the number of calls that it has run on that lane.
func (w *world) counter() contract.Contract {
	return contract.Contract{
		Send: func(contract.Context, contract.Call) error {
			time.Sleep(between(0, 2*w.shape.handlerTime))
			return nil
		},
		Execute: func(ctx contract.Context, call contract.Call) ([]byte, error) {
			lane := fmt.Sprint(call.Lane)
			marks := append(ctx.Get(lane), 1)
			ctx.Set(lane, marks)
			return fmt.Appendf(nil, judge.ResultFormat, bytes.TrimSpace(call.Payload), len(marks)), nil
		},
	}
}

func (w *world) newGateway(l *netfile.Ledger, index int) *machine {
	self := l.Gateways[index]
	m, key := w.newMachine(self.Name, self.Address), w.key(self.Name)
	m.program = func(ctx context.Context) error {
		return gateway.Run(ctx, gateway.Config{
			Network: w.file.Name, Ledger: l.Name, Nodes: live.Of(ledger.NodesOf(l)), Key: key,
			Listener: w.network.listen(m, self.Address), Logger: m.logger(), Metrics: prometheus.NewRegistry(),
			Limits: gateway.LimitsFor(l.BlockSteps, l.BlockBytes(), l.Interval(), l.Finality()),
		})
	}
	return m
}

func (w *world) newRelay() *machine {
	name := w.file.Relays[0].Name
	m, key := w.newMachine(name), w.key(name)
	m.program = func(ctx context.Context) error {
		topology := relay.Topology{Roster: []string{name}, Ledgers: map[string][]ledger.Node{}}
		for _, l := range w.file.Ledgers {
			topology.Ledgers[l.Name] = ledger.NodesOf(&l)
		}
		return relay.Run(ctx, relay.Config{
			Network: w.file.Name, Name: name, Key: key, Verifiers: attest.NewVerifiers(), Topology: topology,
			Logger: m.logger(), Metrics: prometheus.NewRegistry(),
		})
	}
	return m
}
