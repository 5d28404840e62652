package consortium_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/transport/wake"
)

var seed = flag.Uint64("seed", 0, "fixes the moments of the faults (default a random one)")

// forget takes a stopped process's machine back to the day of the founding, but for its keys.
func (p *party) forget(name string) {
	layout := p.machines[name].Layout
	p.Must(os.RemoveAll(layout.Data))
	p.Must(os.RemoveAll(filepath.Join(layout.Dir, "network.records")))
}

// awaitHeardOf waits until a process's machine has a record that lists a node of its ledger.
func (p *party) awaitHeardOf(name, node string) {
	ctx, cancel := context.WithTimeout(p.Context(), patience)
	defer cancel()
	isNode := func(listed netfile.Process) bool { return listed.Name == node }
	for !slices.ContainsFunc(p.machines[name].Network().Processes(), isNode) {
		if !wake.Sleep(ctx, 20*time.Millisecond) {
			p.Fatalf("%s has not heard of %s", name, node)
		}
	}
}

// R20, P1 to P3: three of four machines are replaced, each while something else fails.
func TestReplacingMachinesThroughFaults(t *testing.T) {
	t.Parallel()
	if *seed == 0 {
		*seed = rand.Uint64()
	}
	t.Log("seed", *seed)
	random := rand.New(rand.NewPCG(*seed, 0))
	parties := found(t, 3)
	bank, port := parties[0], parties[1]
	load := newLoad(t, "")
	load.add(parties...)
	survivor, gateway := bank.name+".node3", bank.name+".gateway0"
	loseRecords := func() { bank.kill(survivor); bank.forget(survivor); bank.run(netfile.RoleLedger, survivor) }
	faults := []func(){
		func() {
			paused := bank.machines[survivor].Group.Process(survivor)
			bank.Must(paused.Signal(syscall.SIGSTOP))
			time.AfterFunc(3*time.Second, func() { _ = paused.Signal(syscall.SIGCONT) })
		},
		func() { bank.kill(gateway); bank.run(netfile.RoleGateway, gateway) },
		loseRecords,
	}
	for i, fault := range faults {
		old, node := fmt.Sprint(bank.name, ".node", i), fmt.Sprint(bank.name, ".node", 4+i)
		key := bank.enrol(node, "--node")
		if i == len(faults)-1 {
			// Its file now lists two machines that are gone.
			loseRecords()
			bank.awaitHeardOf(survivor, bank.name+".node5")
		}
		address, consensus := spareAddresses(t)
		bank.run(netfile.RoleLedger, node)
		replace := fmt.Sprintf("admin node add %s %s %s --consensus %s --key %s --replace %s", bank.name, node, address,
			consensus, key, old)

		// The command is killed at some point too, and run again.
		cut, cancel := context.WithTimeout(t.Context(), time.Duration(random.Int64N(int64(4*time.Second))))
		first := bank.Command(cut, strings.Fields(replace)...)
		bank.Must(first.Start())
		time.Sleep(time.Duration(random.Int64N(int64(3 * time.Second))))
		fault()
		_ = first.Wait()
		cancel()
		bank.Expect(replace, 0)
		bank.kill(old)
		load.awaitCalls(bank.name, port.name)
	}

	// Every process starts again. Each relay and the gateway have only the founders' file, in which one node is left.
	for _, p := range parties {
		p.kill(p.name + ".relay-0")
		p.run(netfile.RoleRelay, p.name+".relay-0")
	}
	bank.kill(gateway)
	bank.forget(gateway)
	bank.run(netfile.RoleGateway, gateway)
	for i := 3; i < 7; i++ {
		bank.kill(fmt.Sprint(bank.name, ".node", i))
	}
	for i := 3; i < 7; i++ {
		bank.run(netfile.RoleLedger, fmt.Sprint(bank.name, ".node", i))
	}
	load.awaitCalls(port.name, bank.name)

	// No other node of the survivor's file is left, so it can find its ledger only through other members.
	loseRecords()
	bank.awaitHeardOf(survivor, bank.name+".node6")
	bank.Must(bank.machines[survivor].Group.Process(survivor).WaitReady(t.Context()))
	load.check()
	if rotations := bank.Network().Ledger(bank.name).Rotations; len(rotations) != len(faults) {
		t.Errorf("the admin's file has %d rotations", len(rotations))
	}
}
