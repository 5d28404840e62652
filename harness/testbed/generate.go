package testbed

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/harness/deal"
	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/internal/adapter"
	"tidewater.example/ferry/internal/network/netfile"
)

// fullFile is the network with the relays that will join it later.
func fullFile(layout netfile.Layout) string { return filepath.Join(layout.Dir, "bench", "full.toml") }

// Hosts says where a network runs. The zero value is loopback, with ports chosen freely.
type Hosts struct {
	Names []string
	// ForBuckets are further hosts. Each serves one ledger's bucket and runs nothing else.
	ForBuckets []string
	// Sites has the site of each host that is in one.
	Sites    map[string]string
	BasePort int
}

// Generate writes the plan's network and its keys. The engines are those that the binary adds to Ferry's own.
func Generate(
	plan *scenario.Plan, layout netfile.Layout, hosts Hosts, engines ...chain.Engine,
) (*netfile.Network, error) {
	var services []netfile.Service
	for _, service := range plan.Services {
		contract := app.Name
		if service.Worker {
			contract = broker.Worker
		} else if service.Payments {
			contract = app.PaymentsName
		}
		services = append(services, netfile.Service{
			Name: service.Name, Contract: contract, Callers: []string{"*"},
			StallLimitMS: scenario.Seconds(service.StallLimitS).Milliseconds(),
		})
	}
	if plan.Deals.Any() {
		services = append(services, netfile.Service{Name: deal.Name, Contract: deal.Name, Callers: []string{"*"}})
	}
	terms := netfile.Terms{
		PairCalls: uint64(plan.Terms.PairCalls), PairBytes: uint64(plan.Terms.PairMiB) << 20,
		RouteCalls: uint64(plan.Terms.RouteCalls), RouteBytes: uint64(plan.Terms.RouteMiB) << 20,
		IntakeMessages: uint64(plan.Terms.IntakePerS),
	}
	placed, err := hosts.place(plan)
	if err != nil {
		return nil, err
	}
	wanted := netfile.Plan{Name: "bench", Relays: plan.MostRelays(), Hosts: placed.turns, BasePort: hosts.BasePort}
	for number, l := range plan.Ledgers {
		var phase *int
		if l.Engine == netfile.Comet && !l.OwnPace {
			phase = new(plan.Random("phase", number).IntN(l.BlockMS))
		}
		archive := ""
		if l.Archive {
			archive = archiveDir
			if err := os.MkdirAll(archivePath(layout), 0o700); err != nil {
				return nil, err
			}
		}
		wanted.Ledgers = append(wanted.Ledgers, netfile.LedgerPlan{
			ValidatorCount: l.Validators, GatewayCount: l.Gateways,
			Ledger: netfile.Ledger{
				Name: l.Name, Engine: l.Engine, Seed: cmp.Or(plan.Random("schedule", number).Int64N(1<<53), 1),
				BlockMS: l.BlockMS, PhaseMS: phase, JitterMS: l.JitterMS, FinalityMS: l.FinalityMS,
				BlockSteps: l.BlockSteps, BlockMiB: l.BlockMiB, EmptyBlocks: l.EmptyBlocks, Assist: l.Assist,
				Services: services, Terms: terms, KeyWindowS: int64(l.KeyWindowS), Archive: archive,
				ArchiveVersioned: archive != "" && l.Engine != netfile.Comet, Rules: broker.NewestRules,
			},
		})
	}
	placeBuckets := planBuckets(plan, hosts, placed, &wanted)
	adapter.Plan(&wanted, engines)
	for _, l := range wanted.Ledgers {
		if l.Traits().Attached && l.Attach == nil {
			return nil, fmt.Errorf("this binary cannot run a %s ledger: run the scenario with one that has that engine",
				l.Engine)
		}
	}
	network, err := netfile.Generate(layout, wanted)
	if err != nil {
		return nil, err
	}
	placeBuckets(network)
	nameSites(plan.Scenario, network, hosts)
	for i := plan.Relays.Count; i < len(network.Relays); i++ {
		network.Relays[i].Joined = 1
	}
	if err := network.Write(fullFile(layout)); err != nil {
		return nil, err
	}
	network.Relays = network.Relays[:plan.Relays.Count]
	return network, network.Write(layout.File)
}
