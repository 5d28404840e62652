// Package testbed is a scenario's network as real processes: it writes their files, runs one
// machine's share of them, and keeps account of what they use.
//
// Every start and kill goes through a Testbed, so that no process's CPU time goes uncounted and an
// end that nobody asked for is noticed.
package testbed

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"

	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/launch"
	"tidewater.example/ferry/internal/ops/process"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/rpc"
)

// Testbed is one machine's hold on the network. It is safe for concurrent use.
type Testbed struct {
	Plan   *scenario.Plan
	Layout netfile.Layout
	// Network has the plan's ledgers in order, and every relay that will ever join.
	Network *netfile.Network
	// Admins reach each ledger as its admin, past any fault on the network.
	Admins []*ledger.Client
	// Workers has those of every machine.
	Workers []Worker
	// Crashed receives the first failure that nobody asked for, such as the end of a process.
	Crashed chan error

	group launch.Group
	// memory is what UseMemory gave.
	memory string
	// buckets outlive the group, whose nodes may upload until they stop.
	buckets []*bucket
	storing launch.Group
	// bucketDir has the objects of this machine's buckets.
	bucketDir string
	// members holds this machine's processes by name. The map never changes.
	members map[string]*member
	// nodes reach every machine's nodes by name, and adminKeys are by ledger. Neither map changes.
	nodes     map[string]*rpc.Client
	adminKeys map[string]ed25519.PrivateKey

	mu sync.Mutex
	// dialled has what AdminOf has returned.
	dialled []*ledger.Client
}

// member is one of this machine's processes, through all its runs.
type member struct {
	spec launch.Spec
	// admin reaches a ledger's node, and is nil for other roles.
	admin *rpc.Client

	mu sync.Mutex
	// process is nil while it is not running.
	process *os.Process
	// mayRefuse is set while an end of the process is an answer and not a crash.
	mayRefuse bool
	account
}

// Open reads what Generate wrote. This machine's share is the processes of host, or all if it is empty.
func Open(plan *scenario.Plan, layout netfile.Layout, host string) (*Testbed, error) {
	network, err := netfile.Load(fullFile(layout))
	if err != nil {
		return nil, err
	}
	if !slices.EqualFunc(network.Ledgers, plan.Ledgers, func(a netfile.Ledger, b scenario.Ledger) bool {
		return a.Name == b.Name
	}) ||
		len(network.Relays) != plan.MostRelays() {
		return nil, fmt.Errorf("the network in %s was prepared for other ledgers or relays than scenario %s has",
			layout.Dir, plan.Name)
	}
	t := &Testbed{
		Plan: plan, Layout: layout, Network: network, Crashed: make(chan error, 1), members: map[string]*member{},
		nodes: map[string]*rpc.Client{}, adminKeys: map[string]ed25519.PrivateKey{},
	}
	t.group.Exited, t.storing.Exited = t.exited, func(p *launch.Process) { t.Spoil(p.Failure()) }
	keys := t.adminKeys
	for number, l := range network.Ledgers {
		if keys[l.Name], err = identity.LoadKeyFor(layout.AdminKey(l.Name), l.Admin); err != nil {
			return nil, err
		}
		admin, err := t.Dial(number, keys[l.Name])
		if err != nil {
			return nil, err
		}
		t.Admins = append(t.Admins, admin)
		for _, node := range l.Nodes {
			link := rpc.ClientConfig{Address: node.Address, Server: node.Key, Key: keys[l.Name]}
			if t.nodes[node.Name], err = rpc.NewClient(link); err != nil {
				return nil, err
			}
		}
	}
	local := slices.DeleteFunc(network.Processes(), func(p netfile.Process) bool {
		return host != "" && p.Host != host
	})
	for i, spec := range launch.Specs(layout, local) {
		m := &member{spec: spec, admin: t.nodes[spec.Name]}
		if local[i].Role == netfile.RoleLedger {
			m.spec.Args = append(m.spec.Args, "--allow-faults")
		}
		t.members[spec.Name] = m
	}
	t.addWorkers(host)
	t.addBuckets(host)
	return t, nil
}

// Dial returns a client of a ledger that holds the given key.
func (t *Testbed) Dial(number int, key ed25519.PrivateKey) (*ledger.Client, error) {
	l := &t.Network.Ledgers[number]
	return t.dial(l, ledger.NodesOf(l), key)
}

func (t *Testbed) dial(l *netfile.Ledger, nodes []ledger.Node, key ed25519.PrivateKey) (*ledger.Client, error) {
	return ledger.Dial(ledger.Config{
		Network: t.Network.Name, Name: l.Name, Nodes: nodes, Key: key, Logger: slog.New(slog.DiscardHandler),
	})
}

// AdminOf is like one of Admins, but reaches only some of the ledger's nodes, which need not be a quorum.
func (t *Testbed) AdminOf(number int, nodes []ledger.Node) (*ledger.Client, error) {
	l := &t.Network.Ledgers[number]
	admin, err := t.dial(l, ledger.AtTheirWord(nodes...), t.adminKeys[l.Name])
	if err != nil {
		return nil, err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.dialled = append(t.dialled, admin)
	return admin, nil
}

// AllowLies runs this machine's nodes under package liar. It comes before Up.
func (t *Testbed) AllowLies() {
	for _, m := range t.members {
		if m.spec.Role == netfile.RoleLedger {
			m.spec.Args = append([]string{"bench", "liar", t.Layout.Dir}, m.spec.Args...)
		}
	}
}

// Local reports whether a process is this machine's. The methods that take a name need one that is.
func (t *Testbed) Local(name string) bool { return t.members[name] != nil }

// Node returns a link to a ledger's node on any machine, as the ledger's admin.
func (t *Testbed) Node(name string) *rpc.Client { return t.nodes[name] }

// UseFile gives a process a network file of its own. It comes before Up.
func (t *Testbed) UseFile(name, path string) {
	t.members[name].spec.Args = append(t.members[name].spec.Args, "--network", path)
}

// UseMemory gives the nodes a directory for the traces of their watermarks. It comes before Up.
func (t *Testbed) UseMemory(dir string) {
	t.memory = dir
	for _, m := range t.members {
		m.spec.Env = append(m.spec.Env, "FERRY_MEMORY="+dir)
	}
}

// ClearMemory has a process that is not running find its machine as after a boot.
func (t *Testbed) ClearMemory(name string) error {
	dir, err := os.MkdirTemp(t.memory, "boot-")
	m := t.members[name]
	m.spec.Env = append(m.spec.Env, "FERRY_MEMORY="+dir)
	return err
}

// founders returns this machine's processes, less the relays that join later.
func (t *Testbed) founders() []*member {
	var founders []*member
	for _, p := range t.Network.Processes() {
		if t.Local(p.Name) && (p.Role != netfile.RoleRelay || t.Network.Relay(p.Name).Joined == 0) {
			founders = append(founders, t.members[p.Name])
		}
	}
	return founders
}

// Up starts this machine's share and waits until each process serves.
func (t *Testbed) Up(ctx context.Context) error {
	if err := process.Found(t.Network, t.memory); err != nil {
		return err
	}
	var specs []launch.Spec
	for _, m := range t.founders() {
		specs = append(specs, m.spec)
	}
	if err := t.group.StartAll(ctx, specs); err != nil {
		return err
	}
	for _, m := range t.founders() {
		if err := m.attach(t.group.Process(m.spec.Name).Pid()); err != nil {
			return err
		}
	}
	return nil
}

func (m *member) attach(pid int) (err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.process, err = os.FindProcess(pid)
	return err
}

// Start starts a process that is not running, and waits until it serves. If mayRefuse is set, a
// process that ends instead is only this call's error.
func (t *Testbed) Start(ctx context.Context, name string, mayRefuse bool) error {
	m := t.members[name]
	m.mu.Lock()
	m.mayRefuse = mayRefuse
	m.mu.Unlock()
	p, err := t.group.Start(m.spec)
	if err != nil {
		return err
	}
	if err := m.attach(p.Pid()); err != nil {
		return err
	}
	if err := p.WaitReady(ctx); err != nil {
		t.Kill(name)
		return err
	}
	return nil
}

func (t *Testbed) exited(p *launch.Process) {
	m := t.members[p.Name]
	m.mu.Lock()
	refused := m.mayRefuse && p.Telemetry() == ""
	m.mu.Unlock()
	if !refused {
		t.Spoil(p.Failure())
	}
}

// Spoil ends the run with a failure that is no part of its scenario.
func (t *Testbed) Spoil(err error) {
	select {
	case t.Crashed <- err:
	default:
	}
}

// Running reports whether a process runs or is paused.
func (t *Testbed) Running(name string) bool {
	m := t.members[name]
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.process != nil
}

// Signal signals a process, if it runs.
func (t *Testbed) Signal(name string, signal os.Signal) {
	m := t.members[name]
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.process != nil {
		_ = m.process.Signal(signal) // It fails only for one that has ended, which Crashed reports.
	}
}

// Kill ends a process as a crash would, and closes the account of its run.
func (t *Testbed) Kill(name string) {
	m := t.members[name]
	m.countDeliveries(killPatience)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.process == nil {
		return
	}
	m.measure(true)
	if p := t.group.Process(name); p != nil {
		p.Kill()
	} else {
		_ = m.process.Kill()
	}
	m.process = nil
	m.endRun()
}

// Telemetry returns the address of a process's profiles, or "" if it is not known.
func (t *Testbed) Telemetry(name string) string {
	if p := t.group.Process(name); p != nil {
		return p.Telemetry()
	}
	return ""
}

// Close stops the processes that the testbed started, and reports those that did not stop cleanly.
func (t *Testbed) Close() error {
	for _, admin := range slices.Concat(t.Admins, t.dialled) {
		admin.Close()
	}
	for _, link := range t.nodes {
		link.Close()
	}
	err := errors.Join(t.group.Stop(), t.storing.Stop())
	select {
	case crash := <-t.Crashed:
		return errors.Join(crash, err)
	default:
		return err
	}
}
