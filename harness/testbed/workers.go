package testbed

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/launch"
)

// RoleWorker is the role of a process that serves a service through a gateway. No network file lists one.
const RoleWorker netfile.Role = "worker"

// Worker is the process of one of the plan's workers. It runs beside its ledger's first gateway.
type Worker struct {
	netfile.Process
	// Number is its ledger's.
	Number  int
	Service string
}

func (t *Testbed) addWorkers(host string) {
	processes := t.Network.Processes()
	for _, planned := range t.Plan.Workers() {
		l, service := &t.Network.Ledgers[planned.Ledger], t.Plan.Services[planned.Service].Name
		gateway := processes[slices.IndexFunc(processes, func(p netfile.Process) bool {
			return p.Name == l.Gateways[0].Name
		})]
		w := Worker{
			netfile.Process{Role: RoleWorker, Name: l.Name + "." + service, Host: gateway.Host, Ledger: l},
			planned.Ledger, service,
		}
		t.Workers = append(t.Workers, w)
		if host == "" || w.Host == host {
			t.members[w.Name] = &member{spec: launch.Spec{
				Name: w.Name, Role: RoleWorker, Log: t.Layout.Log(w.Name), Env: []string{"GOMAXPROCS=2"},
				Args: []string{"bench", "worker", l.Name, service, t.Layout.NodeData(w.Name), "--dir", t.Layout.Dir},
			}}
		}
	}
}

// Processes lists the network's processes and then the workers.
func (t *Testbed) Processes() []netfile.Process {
	processes := t.Network.Processes()
	for _, w := range t.Workers {
		processes = append(processes, w.Process)
	}
	return processes
}

// StartWorkers starts those of this machine's workers that are not running.
func (t *Testbed) StartWorkers(ctx context.Context) error {
	var starting errgroup.Group
	for _, w := range t.Workers {
		if t.Local(w.Name) && !t.Running(w.Name) {
			starting.Go(func() error { return t.Start(ctx, w.Name, false) })
		}
	}
	return starting.Wait()
}
