package testbed

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/launch"
)

// RoleWorker is the role of a process that serves a service through a gateway. No network file lists one.
const RoleWorker netfile.Role = "worker"

// Worker is the process of one of the plan's workers.
type Worker struct {
	netfile.Process
	// Number is its ledger's.
	Number  int
	Service string
	Copy    int
}

func (t *Testbed) addWorkers(host string) {
	hosts := workerHosts(t.Network.Processes())
	for _, planned := range t.Plan.Workers() {
		l, service := &t.Network.Ledgers[planned.Ledger], t.Plan.Services[planned.Service]
		name, near := l.Name+"."+service.Name, hosts[l.Name]
		if t.Plan.Ledgers[planned.Ledger].OneSite {
			near = near[:min(len(near), len(l.Nodes))]
		}
		if service.Copies > 1 {
			name += fmt.Sprint(".", planned.Copy)
		}
		w := Worker{
			netfile.Process{Role: RoleWorker, Name: name, Host: near[planned.Copy%len(near)], Ledger: l},
			planned.Ledger, service.Name, planned.Copy,
		}
		t.Workers = append(t.Workers, w)
		if host != "" && w.Host != host {
			continue
		}
		args := []string{
			"bench", "worker", l.Name, service.Name, t.Layout.NodeData(name), "--dir", t.Layout.Dir,
			fmt.Sprint("--copy=", planned.Copy), fmt.Sprint("--copies=", service.Copies),
		}
		if wait := service.WaitMS; wait != nil {
			args = append(args, fmt.Sprint("--least-wait=", scenario.Seconds(wait[0]/1000)),
				fmt.Sprint("--most-wait=", scenario.Seconds(wait[1]/1000)))
		}
		t.members[name] = &member{spec: launch.Spec{
			Name: name, Role: RoleWorker, Log: t.Layout.Log(name), Env: []string{"GOMAXPROCS=2"}, Args: args,
		}}
	}
}

// workerHosts lists every host for each ledger, in the order that a worker's copies take them: those of the
// ledger's gateways, those of its nodes, and then the rest.
func workerHosts(processes []netfile.Process) map[string][]string {
	hosts := map[string][]string{}
	add := func(list []string, host string) []string {
		if slices.Contains(list, host) {
			return list
		}
		return append(list, host)
	}
	var all []string
	for _, role := range []netfile.Role{netfile.RoleGateway, netfile.RoleLedger} {
		for _, p := range processes {
			if all = add(all, p.Host); p.Role == role {
				hosts[p.Ledger.Name] = add(hosts[p.Ledger.Name], p.Host)
			}
		}
	}
	for ledger := range hosts {
		for _, host := range all {
			hosts[ledger] = add(hosts[ledger], host)
		}
	}
	return hosts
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
