package testbed

import (
	"context"
	"os"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	"tidewater.example/ferry/internal/network/netfile"
)

// A node that is paused does not answer, and keeps the counts that it last gave.
const (
	samplePatience = 500 * time.Millisecond
	killPatience   = 50 * time.Millisecond
)

// Usage is what the processes of one role have used.
type Usage struct {
	// CPU is in seconds since they first started, killed runs included.
	CPU float64
	// Written is the bytes that they have sent to disks, counted like CPU.
	Written uint64
	// Resident is their memory now, in bytes. Largest is the most that one has now or, in a thorough
	// sample, ever had.
	Resident, Largest int64
	// Private is Resident less mapped files, such as the one program that all processes share.
	Private int64
}

// Sample is one reading of this machine's accounts. Without Linux's /proc, CPU and memory are zero.
type Sample struct {
	// At counts from the start of the load.
	At                           time.Duration
	Ledger, Gateway, Relay, Load Usage
	// Archive is the buckets' servers, which stand for a provider's.
	Archive Usage
	// MachineCPU is the seconds that the whole machine has been busy, or kept from running by its host.
	MachineCPU float64
	// MachineCores counts all its cores, also those that this process may not use.
	MachineCores int
	Kernel       Kernel
	// Late is how long after At it was taken, as when the whole machine stood still.
	Late time.Duration
	// Stages is as of the last sample that asked the nodes.
	Stages map[string]Stages
	// Deliveries and Duplicates are as of the last sample that counted them.
	Deliveries, Duplicates uint64
	// Space is as of the last sample that measured it.
	Space
}

// counters are what one run of a process adds up.
type counters struct {
	cpu                             float64
	written, deliveries, duplicates uint64
	stages                          Stages
}

// account is the present run of a process and the sum of its earlier ones.
type account struct {
	present, past           counters
	resident, private, peak int64
}

func (a *account) endRun() {
	a.past = counters{
		a.past.cpu + a.present.cpu, a.past.written + a.present.written,
		a.past.deliveries + a.present.deliveries, a.past.duplicates + a.present.duplicates,
		a.past.stages.plus(a.present.stages),
	}
	a.present, a.resident, a.private = counters{}, 0, 0
}

// read takes the kernel's figures. The peak comes from /proc and not from wait4, whose figure for a
// child includes the memory of the parent that forked it.
func (a *account) read(pid int, peak bool) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return
	}
	if stat, err := process.Stat(); err == nil {
		a.present.cpu, a.resident = stat.CPUTime(), int64(stat.ResidentMemory())
	}
	if pages, err := process.Statm(); err == nil {
		a.private = int64(pages.Resident-pages.Shared) * int64(os.Getpagesize())
	}
	if io, err := process.IO(); err == nil {
		a.present.written = io.WriteBytes
	}
	if !peak {
		return
	}
	if status, err := process.NewStatus(); err == nil {
		a.peak = max(a.peak, int64(status.VmHWM))
	}
}

// measure needs the member's lock.
func (m *member) measure(peak bool) {
	if m.process != nil {
		m.read(m.process.Pid, peak)
	}
}

func (m *member) countDeliveries(patience time.Duration) {
	m.mu.Lock()
	asked := m.process
	m.mu.Unlock()
	if m.admin == nil || asked == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	info, err := ledgerv1connect.NewLedgerServiceClient(m.admin.Client).Info(ctx, &ledgerv1.InfoRequest{})
	m.mu.Lock()
	defer m.mu.Unlock()
	if err == nil && m.process == asked {
		m.present.deliveries, m.present.duplicates = info.Deliveries, info.DuplicateDeliveries
	}
}

// AskNodes asks this machine's ledger nodes for their counts, for the next samples. It wakes
// them, so it is kept for the edges of the report's sections.
func (t *Testbed) AskNodes() {
	var asking sync.WaitGroup
	for name, m := range t.members {
		asking.Go(func() { m.countDeliveries(samplePatience) })
		asking.Go(func() { m.timeStages(t.Telemetry(name)) })
	}
	asking.Wait()
}

// Sample reads the kernel's accounts of this machine's processes, and of this one and the workers as the load.
func (t *Testbed) Sample(at time.Duration, thorough bool) Sample {
	s := Sample{At: at}
	usages := map[netfile.Role]*Usage{
		netfile.RoleLedger: &s.Ledger, netfile.RoleGateway: &s.Gateway, netfile.RoleRelay: &s.Relay,
		RoleWorker: &s.Load,
	}
	for _, m := range t.members {
		m.mu.Lock()
		m.measure(thorough)
		usages[m.spec.Role].add(&m.account, thorough)
		s.Deliveries += m.past.deliveries + m.present.deliveries
		s.Duplicates += m.past.duplicates + m.present.duplicates
		m.mu.Unlock()
	}
	for _, b := range t.buckets {
		b.mu.Lock()
		b.measure(thorough)
		s.Archive.add(&b.account, thorough)
		b.mu.Unlock()
	}
	var own account
	own.read(os.Getpid(), thorough)
	s.Load.add(&own, thorough)
	s.Kernel, s.MachineCores = readKernel()
	s.MachineCPU = s.Kernel.Busy() + s.Kernel.Stolen
	return s
}

func (u *Usage) add(a *account, thorough bool) {
	u.CPU += a.past.cpu + a.present.cpu
	u.Written += a.past.written + a.present.written
	u.Resident += a.resident
	u.Private += a.private
	if u.Largest = max(u.Largest, a.resident); thorough {
		u.Largest = max(u.Largest, a.peak)
	}
}

// CPU is the network's, without the load's.
func (s Sample) CPU() float64 { return s.Ledger.CPU + s.Gateway.CPU + s.Relay.CPU }

// Resident is the network's, without the load's.
func (s Sample) Resident() int64 { return s.Ledger.Resident + s.Gateway.Resident + s.Relay.Resident }

// Private is the network's, without the load's.
func (s Sample) Private() int64 { return s.Ledger.Private + s.Gateway.Private + s.Relay.Private }
