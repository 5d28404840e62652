// Package consortium_test changes a network's membership under load, as its members would: each process has
// a directory of its own, and no file passes between two directories once the network has started.
package consortium_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/launch"
	"tidewater.example/ferry/internal/testkit/testnet"
)

var founders = flag.Int("founders", 6, "how many members found the network")

func TestMain(m *testing.M) { testnet.Main(m, testnet.Troublesome()) }

// party is one member: its admin's directory, and the machine of each of its processes.
type party struct {
	*testnet.Operator
	name     string
	machines map[string]*testnet.Operator
}

func newParty(t *testing.T, name string) *party {
	return &party{testnet.New(t), name, map[string]*testnet.Operator{}}
}

func (p *party) newMachine(process string) *testnet.Operator {
	machine := testnet.New(p.TB)
	p.machines[process] = machine
	p.Cleanup(machine.LogOnFailure)
	return machine
}

// deploy moves each process's key to a machine of its own, with the network file, and starts it there.
func (p *party) deploy() {
	network := p.Network()
	testnet.KeepPorts(p.TB, network.Part(p.name))
	for _, process := range network.Part(p.name).Processes() {
		machine := p.newMachine(process.Name)
		p.Must(network.Written().Write(machine.Layout.File))
		move := func(from, to string) {
			p.Must(os.MkdirAll(filepath.Dir(to), 0o700))
			p.Must(os.Rename(from, to))
		}
		move(p.Layout.ProcessKeys(process.Name), machine.Layout.ProcessKeys(process.Name))
		if process.Role == netfile.RoleLedger && process.Ledger.Engine == netfile.Sim {
			move(p.Layout.ValidatorKeys(p.name), machine.Layout.ValidatorKeys(p.name))
		}
		p.run(process.Role, process.Name)
	}
}

// run starts a process, whether or not its machine's file lists it.
func (p *party) run(role netfile.Role, name string) {
	machine := p.machines[name]
	spec := launch.Specs(machine.Layout, []netfile.Process{{Role: role, Name: name}})[0]
	spec.Env = append(spec.Env, "GOMAXPROCS=2")
	_, err := machine.Group.Start(spec)
	p.Must(err)
}

func (p *party) awaitReady() {
	for name, machine := range p.machines {
		p.Must(machine.Group.Process(name).WaitReady(p.Context()))
	}
}

func (p *party) kill(name string) { p.machines[name].Group.Process(name).Kill() }

// roll is what `ferry member list` prints.
type roll struct {
	Address, Fingerprint string
	Members              []struct {
		Name, Standing string
		Record         int
	}
}

func (p *party) roll() (r roll) {
	p.Decode(p.OK("member", "list", "--json"), &r)
	return r
}

// enrol sets up a new machine from the member's own ledger, and returns the public key that it makes.
func (p *party) enrol(process string, flags ...string) string {
	machine, r := p.newMachine(process), p.roll()
	machine.OK("member", "fetch", r.Address, r.Fingerprint)
	return strings.TrimSpace(machine.OK(append([]string{"member", "key", process}, flags...)...))
}

// together runs a step for every party at once.
func together(t *testing.T, parties []*party, step func(*party)) {
	t.Helper()
	var running sync.WaitGroup
	turns := make(chan struct{}, 8)
	for _, p := range parties {
		running.Go(func() {
			turns <- struct{}{}
			defer func() { <-turns }()
			step(p)
		})
	}
	if running.Wait(); t.Failed() {
		t.FailNow()
	}
}

// spareAddresses are free on loopback, and outside the range that outgoing connections take.
func spareAddresses(t *testing.T) (address, consensus string) {
	plan := netfile.Plan{
		Name: "spare",
		Ledgers: []netfile.LedgerPlan{{
			Ledger: netfile.Ledger{Name: "spare", Engine: netfile.Comet}, ValidatorCount: 1,
		}},
	}
	network, err := netfile.Generate(netfile.In(t.TempDir()), plan)
	if err != nil {
		t.Fatal(err)
	}
	testnet.KeepPorts(t, network)
	return network.Ledgers[0].Nodes[0].Address, network.Ledgers[0].Nodes[0].ConsensusAddress
}

var shape = []string{"--relays", "1", "--block-ms", "250", "--finality-ms", "20"}

// found starts a network in which the first member's ledger is on CometBFT.
func found(t *testing.T, members int) (parties []*party) {
	assemble := []string{"member", "assemble"}
	for i := range members {
		p, flags := newParty(t, fmt.Sprintf("m%02d", i)), shape
		if i == 0 {
			flags = append(slices.Clone(flags), "--engine", "comet")
		}
		p.OK(append([]string{"member", "init", p.name, "--name", "harbour"}, flags...)...)
		parties, assemble = append(parties, p), append(assemble, filepath.Join(p.Layout.Dir, p.name+".member.toml"))
	}
	together(t, parties, func(p *party) { p.OK(assemble...); p.deploy() })
	together(t, parties, (*party).awaitReady)
	return parties
}

// R20, R21, P1 to P3.
func TestMembershipChangesUnderLoad(t *testing.T) {
	t.Parallel()
	began := time.Now()
	phase := func(name string) { t.Logf("%6.1f s: %s", time.Since(began).Seconds(), name) }
	parties := found(t, *founders)
	bank, port, leaver, sleeper := parties[0], parties[1], parties[2], parties[3]
	load := newLoad(t, leaver.name)
	load.add(parties...)
	load.awaitCalls(bank.name, port.name)
	phase("founded")

	newcomer, sponsor := newParty(t, "newcomer"), port.roll()
	var joined struct{ Address, Fingerprint string }
	newcomer.Decode(newcomer.OK(append([]string{
		"member", "join", newcomer.name, sponsor.Address, sponsor.Fingerprint, "--json",
	}, shape...)...), &joined)
	newcomer.deploy()
	newcomer.awaitReady()
	together(t, parties, func(p *party) { p.OK("member", "approve", joined.Address, joined.Fingerprint) })
	parties = append(parties, newcomer)
	load.add(newcomer)
	load.awaitCalls(newcomer.name, bank.name)
	load.awaitCalls(bank.name, newcomer.name)
	phase("admitted a newcomer")

	// One ledger is down when the record is published, so only relays can bring it there.
	sleeper.kill(sleeper.name + ".node0")
	stolen, relay := port.machines[port.name+".relay-0"], port.name+".relay-0"
	key := port.enrol(relay)
	port.run(netfile.RoleRelay, relay)
	port.Expect(fmt.Sprintf("admin relay add %s --replace %[1]s --key %s", relay, key), 0,
		"not_yet_at: ["+sleeper.name+"]")
	sleeper.run(netfile.RoleLedger, sleeper.name+".node0")
	together(t, parties, func(p *party) { p.Eventually("admin show "+p.name, relay+" "+key) })
	port.awaitReady()
	port.Must(stolen.Group.Stop())
	phase("replaced a relay's key")

	bank.kill(bank.name + ".node2")
	node := bank.name + ".node4"
	key = bank.enrol(node, "--node")
	address, consensus := spareAddresses(t)
	bank.run(netfile.RoleLedger, node)
	bank.Expect(fmt.Sprintf("admin node add %s %s %s --consensus %s --key %s --replace %[1]s.node2", bank.name, node,
		address, consensus, key), 0, "seat "+node)
	// With another machine lost, the ledger needs the new validator for every block.
	together(t, parties, func(p *party) { p.Eventually("member list", bank.name+" active 2") })
	bank.kill(bank.name + ".node0")
	load.awaitCalls(bank.name, newcomer.name)
	load.awaitCalls(newcomer.name, bank.name)
	phase("replaced a validator's machine")

	leaver.Expect("member retire "+leaver.name, 0, "close the routes")
	load.remove(leaver)
	for _, machine := range leaver.machines {
		leaver.Must(machine.Group.Stop())
	}
	parties = slices.DeleteFunc(parties, func(p *party) bool { return p == leaver })
	together(t, parties, func(p *party) { p.Eventually("member list", leaver.name+" retired") })
	port.Expect("call "+port.name+"/echo "+leaver.name+"/echo", 1, leaver.name+" is retired")
	phase("retired a member")

	// The relay with the new key, started from a file that is now old, must carry every route alone.
	for _, p := range parties {
		p.kill(p.name + ".relay-0")
	}
	port.run(netfile.RoleRelay, relay)
	load.awaitCalls(bank.name, newcomer.name)
	load.check()
	phase("checked")
}
