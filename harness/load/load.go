// Package load plays one ledger's clients: it sends their scheduled calls through a gateway's stream
// API and records all that they hear.
//
// The load is open: a call is due at its drawn time whatever became of earlier ones, and its latency
// counts from then. So a late generator is charged to the system under test, and the generator reports
// its own lateness. To be punctual it builds its whole record before the start, in memory that the
// garbage collector does not walk.
package load

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/ferry/client"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/harness/record"
	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/internal/transport/failover"
	"tidewater.example/ferry/internal/transport/ledger"
)

// redialAfter is the wait before a broken stream is opened again.
const redialAfter = 25 * time.Millisecond

// Config describes one ledger's load.
type Config struct {
	Plan   *scenario.Plan
	Ledger int
	// Calls is the empty record of this ledger's clients, in a record from NewRecord.
	Calls *record.Client
	// Gateways are tried in order: the streams move on when one breaks or its gateway hangs, as in the Go client.
	Gateways []client.Gateway
	Token    string
	// Admin waives the handlers that are scripted to fail.
	Admin *ledger.Client
	// Tick is how often due calls are sent when they are not held against the ledger's plan.
	Tick time.Duration
	// LookUps has the clients also look up some of the calls that have ended.
	LookUps bool
}

// NewRecord returns an empty record whose pairs have the plan's numbers.
func NewRecord(plan *scenario.Plan) *record.Record {
	pairs := make([]contract.Pair, len(plan.Pairs))
	for i, pair := range plan.Pairs {
		pairs[i] = contract.Pair{
			From: contract.Address{Ledger: plan.Ledgers[pair.From].Name, Service: plan.Services[pair.FromService].Name},
			To:   contract.Address{Ledger: plan.Ledgers[pair.To].Name, Service: plan.Services[pair.ToService].Name},
			Lane: pair.Lane,
		}
	}
	return record.New(pairs)
}

// Driver is one ledger's clients.
type Driver struct {
	Config
	gateways *failover.Set
	// addresses holds each ledger's services as ledger/service.
	addresses [][]string
	// twice marks the calls that are sent twice, and failing lists by pair those whose handlers fail.
	twice   []bool
	failing map[uint32][]uint32
	// documents are by their calls' numbers, and uploaded has the calls that can be sent at last.
	documents map[uint32]*document
	uploaded  queue

	started   chan struct{}
	start     time.Time
	sender    sender
	keys      keys
	doubts    queue
	lateness  Lateness
	counts    counts
	lastEnded atomic.Pointer[ended]
}

// New draws the ledger's calls into its record. It does no I/O.
func New(config Config) (*Driver, error) {
	d := &Driver{Config: config, started: make(chan struct{}), failing: map[uint32][]uint32{}}
	d.keys.byNumber, d.documents = map[uint32]string{}, map[uint32]*document{}
	var links []failover.Link
	for _, gateway := range config.Gateways {
		link, err := failover.Dial(gateway.Address, gateway.Key, config.Token)
		if err != nil {
			return nil, err
		}
		links = append(links, link)
	}
	d.gateways = failover.NewSet(links...)
	var err error
	if d.keys.maker, err = client.New(client.Config{Gateways: config.Gateways, Token: config.Token}); err != nil {
		return nil, err
	}
	for _, peer := range config.Plan.Ledgers {
		var addresses []string
		for _, service := range config.Plan.Services {
			addresses = append(addresses, peer.Name+"/"+service.Name)
		}
		d.addresses = append(d.addresses, addresses)
	}
	calls := config.Plan.Calls(config.Ledger)
	d.twice = make([]bool, len(calls))
	for number, call := range calls {
		d.twice[number] = call.Behaviour&scenario.SendTwice != 0
		if call.DocumentBytes > 0 {
			d.documents[uint32(number)] = &document{size: int64(call.DocumentBytes)}
		}
		if call.Behaviour&scenario.CallbackFails != 0 {
			d.failing[call.Pair] = append(d.failing[call.Pair], uint32(number))
		}
		d.Calls.Add(record.Call{
			ScheduledUs: call.At.Microseconds(), Pair: call.Pair, TimeoutMs: call.TimeoutMS, Spec: spec(call),
		})
	}
	return d, nil
}

func spec(call scenario.Call) app.Spec {
	spec := app.Spec{
		PayloadBytes: call.RequestBytes, ResultBytes: call.ResultBytes, StallMs: call.StallMS,
		ExecuteUs: call.ExecuteUS,
	}
	if call.Behaviour&scenario.Refuse != 0 {
		spec.Behaviour |= app.Refuse
	}
	if call.Behaviour&scenario.FollowOn != 0 {
		spec.Behaviour |= app.FollowOn
	}
	if call.Behaviour&scenario.CallbackFails != 0 {
		spec.Behaviour |= app.CallbackFails
	}
	if call.Behaviour&scenario.Defer != 0 {
		spec.Behaviour |= app.Defer
	}
	if call.Behaviour&scenario.Pay != 0 {
		spec.Behaviour |= app.Pay
	}
	return spec
}

// Run opens the streams, calls ready once both are open, and serves them until ctx ends. It fails
// only if a gateway says what none may.
func (d *Driver) Run(ctx context.Context, ready func()) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var opened, workers sync.WaitGroup
	opened.Add(2)
	for _, serve := range []func(context.Context, *failover.Visit, func()) error{d.send, d.hearer()} {
		workers.Go(func() {
			open := sync.OnceFunc(opened.Done)
			defer open()
			stop(d.keepOpen(ctx, func(ctx context.Context, visit *failover.Visit) error {
				return serve(ctx, visit, open)
			}))
		})
	}
	workers.Go(func() { d.withdraw(ctx) })
	workers.Go(func() { d.lookUp(ctx) })
	workers.Go(func() { d.waive(ctx) })
	workers.Go(func() { d.upload(ctx) })
	if opened.Wait(); ctx.Err() == nil {
		ready()
	}
	<-ctx.Done()
	d.gateways.Close()
	workers.Wait()
	d.keys.maker.Close()
	if err := context.Cause(ctx); errors.Is(err, errProtocol) {
		return fmt.Errorf("load on %s: %w", d.Plan.Ledgers[d.Ledger].Name, err)
	}
	return nil
}

// Start sets the time from which the calls are scheduled. Call it once, after Run is ready.
func (d *Driver) Start(start time.Time) {
	for _, call := range d.Calls.All() {
		call.ScheduledUs += start.UnixMicro()
	}
	d.start = start
	close(d.started)
}

var errProtocol = errors.New("the gateway broke its protocol")

// keepOpen serves a stream on one gateway after another.
func (d *Driver) keepOpen(ctx context.Context, serve func(context.Context, *failover.Visit) error) error {
	for {
		visiting, visit := d.gateways.Visit(ctx)
		err := serve(visiting, visit)
		visit.End(nil)
		visit.MoveOn()
		if errors.Is(err, errProtocol) {
			return err
		}
		if ctx.Err() == nil {
			d.counts.lastError.Store(&err)
		}
		if !sleep(ctx, redialAfter) {
			return ctx.Err()
		}
	}
}

func (d *Driver) id(number uint32) app.ID { return app.NewID(d.Calls.Origin, number) }

// sleep reports whether ctx outlived the wait.
func sleep(ctx context.Context, wait time.Duration) bool {
	timer := time.NewTimer(wait)
	defer timer.Stop()
	select {
	case <-timer.C:
		return true
	case <-ctx.Done():
		return false
	}
}
