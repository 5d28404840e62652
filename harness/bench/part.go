package bench

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/harness/deal"
	"tidewater.example/ferry/harness/fault"
	"tidewater.example/ferry/harness/load"
	"tidewater.example/ferry/harness/record"
	"tidewater.example/ferry/harness/report"
	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/harness/testbed"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
)

const (
	// startPatience bounds each step of the start, beside a ledger's own time to finalize a block.
	startPatience = 3 * time.Minute
	pollEvery     = 100 * time.Millisecond
	// The start is over once the network uses less than this share of the cores, or after quietPatience.
	quietShare    = 0.15
	quietPatience = 10 * time.Second
)

// part is one machine's share of a run.
type part struct {
	Options
	plan   *scenario.Plan
	layout netfile.Layout
	// host is empty when the whole network is on this machine.
	host string
	// starts is false when `ferry up` has started the machine's processes.
	starts bool
	team   *team

	progress
	bed      *testbed.Testbed
	injector *fault.Injector
	record   *record.Record
	drivers  []*load.Driver
	// deals is nil unless this machine makes some.
	deals *deal.Load
}

// run returns a report to the leader alone.
func (p *part) run(ctx context.Context) (result *report.Report, err error) {
	p.out = p.Progress
	if p.bed, err = testbed.Open(p.plan, p.layout, p.host); err != nil {
		return nil, err
	}
	if err := p.checkProfiles(); err != nil {
		return nil, err
	}
	// Nodes that found the traces of an earlier run would take a fresh copy of the network for a backup.
	memory, forget, err := scratch(memoryRoot())
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, forget()) }()
	p.bed.UseMemory(memory)
	if p.injector, err = fault.New(p.bed, p.team.leads(), p.team.pool, p.logf); err != nil {
		return nil, err
	}
	defer p.injector.Close()
	defer func() { err = errors.Join(err, p.bed.Close(), p.keepLogs()) }()

	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	context.AfterFunc(ctx, p.team.close)
	watching.Go(func() {
		select {
		case crash := <-p.bed.Crashed:
			fail(crash)
		case <-ctx.Done():
		}
	})
	result, err = p.steps(ctx, fail)
	if result == nil && ctx.Err() != nil {
		err = context.Cause(ctx) // What a step says of it is only that it was stopped.
	}
	return result, err
}

func (p *part) steps(ctx context.Context, fail func(error)) (*report.Report, error) {
	if err := p.drawLoad(); err != nil {
		return nil, err
	}
	began := time.Now()
	if err := p.startNetwork(ctx); err != nil {
		return nil, err
	}
	startUp := time.Since(began)
	if err := p.deployModule(ctx); err != nil {
		return nil, err
	}
	if err := p.bed.StartWorkers(ctx); err != nil {
		return nil, err
	}
	closeClients, err := p.openDeals(ctx)
	defer closeClients()
	if err != nil {
		return nil, err
	}
	own, err := p.offerLoad(ctx, fail)
	if err != nil {
		return nil, err
	}
	own.Machine.StartUp = startUp
	if err := p.injector.Heal(ctx); err != nil {
		return nil, fmt.Errorf("end the faults, to read the ledgers: %w", err)
	}
	if own.Stores, err = p.readStores(ctx); err != nil {
		return nil, err
	}
	p.logf("reading the ledgers")
	if own.Ledgers, err = p.collect(ctx); err != nil {
		return nil, fmt.Errorf("the calls cannot be checked without every ledger's history: %w", err)
	}
	if !p.team.leads() {
		p.logf("sending the record to the leader")
		return nil, p.team.handIn(own, p.drivers)
	}
	if own.deals, err = p.judgeDeals(ctx); err != nil {
		return nil, err
	}
	return p.conclude(own)
}

// drawLoad makes a driver for each ledger whose first gateway is on this machine.
func (p *part) drawLoad() error {
	p.logf("drawing about %.0f calls on %d pairs", p.plan.ExpectedCalls(), len(p.plan.Pairs))
	p.record = load.NewRecord(p.plan)
	for _, w := range p.bed.Workers {
		if w.Copy == 0 {
			p.record.Served = append(p.record.Served, contract.Address{Ledger: w.Ledger.Name, Service: w.Service})
		}
	}
	var drawing errgroup.Group
	drivers := make([]*load.Driver, len(p.plan.Ledgers))
	// Keys are kept for good, so a second run on one network needs origins of its own.
	firstOrigin := rand.Uint32N(app.MaxOrigin - uint32(len(drivers)))
	for number, l := range p.bed.Network.Ledgers {
		calls := p.record.AddClient(firstOrigin + uint32(number))
		if !p.bed.Local(l.Gateways[0].Name) {
			continue
		}
		config := load.Config{Plan: p.plan, Ledger: number, Calls: calls, Admin: p.bed.Admins[number], Tick: p.Tick}
		config.LookUps = p.hasLiars() // Elsewhere they would only add to the figures for CPU.
		for _, gateway := range l.Gateways {
			config.Gateways = append(config.Gateways,
				client.Gateway{Address: gateway.Address, Key: ed25519.PublicKey(gateway.Key[:])})
		}
		drawing.Go(func() (err error) {
			if config.Token, err = identity.LoadToken(p.layout.Token(l.Name, netfile.AppToken)); err == nil {
				drivers[number], err = load.New(config)
			}
			return err
		})
	}
	err := drawing.Wait()
	for _, driver := range drivers {
		if driver != nil {
			p.drivers = append(p.drivers, driver)
		}
	}
	debug.FreeOSMemory()
	return err
}

// startNetwork returns when the ledgers that take this machine's load answer.
func (p *part) startNetwork(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, startPatience, fmt.Errorf("not within %v", startPatience))
	defer cancel()
	if err := p.bed.StartBuckets(ctx); err != nil {
		return err
	}
	if p.starts {
		p.logf("starting %d ledgers and %d relays", len(p.plan.Ledgers), p.plan.Relays.Count)
		if err := p.bed.Up(ctx); err != nil {
			return err
		}
	} else if err := p.adopt(ctx); err != nil {
		return err
	}
	var asking errgroup.Group
	for _, driver := range p.drivers {
		asking.Go(func() error {
			for admin := p.bed.Admins[driver.Ledger]; ; {
				_, err := admin.Info(ctx, &ledgerv1.InfoRequest{})
				if err == nil {
					return nil
				}
				if late := sleepUntil(ctx, time.Now().Add(pollEvery)); late != nil {
					return fmt.Errorf("reach ledger %s: %w: %w", admin.Name(), late, err)
				}
			}
		})
	}
	return asking.Wait()
}

func (p *part) adopt(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startPatience/6)
	defer cancel()
	for {
		missing, err := p.bed.Adopt()
		if len(missing) == 0 {
			return err
		}
		if sleepUntil(ctx, time.Now().Add(5*pollEvery)) != nil {
			return fmt.Errorf("%s do not run here: start them with `ferry up --dir %s --host %s`, or add --up",
				fault.Some(missing), p.layout.Dir, p.host)
		}
	}
}

// offerLoad runs the load and the faults until all is settled or the time to drain is over.
func (p *part) offerLoad(ctx context.Context, fail func(error)) (*findings, error) {
	var workers sync.WaitGroup
	defer workers.Wait()
	working, stop := context.WithCancel(ctx)
	defer stop()
	work := func(job func() error) {
		workers.Go(func() {
			if err := job(); err != nil && working.Err() == nil {
				fail(err)
			}
		})
	}
	var ready atomic.Int64
	for _, driver := range p.drivers {
		work(func() error { return driver.Run(working, func() { ready.Add(1) }) })
	}
	if err := p.awaitQuiet(ctx, &ready); err != nil {
		return nil, err
	}
	start, err := p.team.start()
	if err != nil {
		return nil, err
	}
	shownUs := make([]map[uint32]int64, len(p.drivers))
	for i, driver := range p.drivers {
		workers.Go(func() { driver.Start(start) })
		if driver.Calls.Len() > 0 { // Watching would keep an idle ledger's node awake.
			workers.Go(func() { shownUs[i] = p.watch(working, driver.Ledger) })
		}
	}
	p.logf("offering the load for %g s", p.plan.LoadS)
	p.setStart(start)
	var samples []testbed.Sample
	work(func() error { return p.injector.Run(working, start) })
	if p.deals != nil {
		work(func() error { return p.deals.Run(working, start) })
	}
	work(func() error { return p.profile(working, start) })
	workers.Go(func() { samples = p.sample(working, start) })
	if err := p.drain(ctx, start); err != nil {
		return nil, err
	}
	stop()
	workers.Wait()
	own := &findings{Start: start, Machine: report.Machine{Name: p.host, Samples: samples}, Events: p.injector.Events()}
	own.ShownUs = map[int]map[uint32]int64{}
	for i, driver := range p.drivers {
		own.Load.Add(driver.Stats())
		own.ShownUs[driver.Ledger] = shownUs[i]
	}
	own.Load.Documents, err = load.ReadBack(ctx, p.drivers)
	return own, err
}

// awaitQuiet waits for the load's streams, and then for the handshakes of the start to die down.
func (p *part) awaitQuiet(ctx context.Context, ready *atomic.Int64) error {
	for deadline := time.Now().Add(startPatience); ready.Load() < int64(len(p.drivers)); {
		if err := sleepUntil(ctx, time.Now().Add(pollEvery)); err != nil {
			return err
		}
		if time.Now().After(deadline) {
			failures := []error{fmt.Errorf("some gateways did not open their streams within %v", startPatience)}
			for _, driver := range p.drivers {
				failures = append(failures, driver.LastError())
			}
			return errors.Join(failures...)
		}
	}
	const period = 5 * pollEvery
	for deadline := time.Now().Add(quietPatience); time.Now().Before(deadline); {
		before := p.bed.Sample(0, false).CPU()
		if err := sleepUntil(ctx, time.Now().Add(period)); err != nil {
			return err
		}
		if p.bed.Sample(0, false).CPU()-before < quietShare*float64(runtime.NumCPU())*period.Seconds() {
			break
		}
	}
	return nil
}

// drain returns once every part's clients have heard all that they will, or time is up.
func (p *part) drain(ctx context.Context, start time.Time) error {
	loadEnd := start.Add(scenario.Seconds(p.plan.LoadS))
	if err := sleepUntil(ctx, loadEnd); err != nil {
		return err
	}
	if p.host != "" {
		if err := p.injector.AwaitPools(ctx, start); err != nil {
			return err
		}
	}
	draining, cancel := context.WithDeadline(ctx, loadEnd.Add(scenario.Seconds(p.plan.DrainS)))
	defer cancel()
	for _, driver := range p.drivers {
		for driver.Calls.Open() > 0 && sleepUntil(draining, time.Now().Add(pollEvery)) == nil {
			continue
		}
	}
	if p.drainDeals(draining); ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return p.team.stop(func() {
		// No client waits for the calls that handlers made, so the ledgers are asked.
		var asking sync.WaitGroup
		defer asking.Wait()
		for number := range p.bed.Admins {
			asking.Go(func() {
				admin, err := p.injector.Sound(number)
				for err == nil && !settled(draining, admin) {
					err = sleepUntil(draining, time.Now().Add(pollEvery))
				}
			})
		}
	})
}

func settled(ctx context.Context, ledger record.Source) bool {
	response, err := ledger.Routes(ctx, &ledgerv1.RoutesRequest{})
	for _, route := range response.GetRoutes() {
		if route.Saved != route.Settled {
			return false
		}
	}
	return err == nil
}
