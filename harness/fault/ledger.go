package fault

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	simv1 "tidewater.example/ferry/api/ferry/sim/v1"
	"tidewater.example/ferry/api/ferry/sim/v1/simv1connect"
	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/registry"
)

// controlPatience bounds one request to a ledger, which another fault may have paused.
const controlPatience = time.Second

// persist asks until a ledger answers.
func persist(ctx context.Context, ask func() error) error {
	for {
		err := ask()
		if _, refused := errors.AsType[*ledger.RefusedError](err); err == nil || refused || ledger.Refusal(err) {
			return err
		}
		if err := sleepUntil(ctx, time.Now().Add(retryAfter)); err != nil {
			return err
		}
	}
}

// command sends a request to a node's controls, unless the ledger is down.
func (in *Injector) command(
	ctx context.Context, p netfile.Process, send func(context.Context, simv1connect.ControlServiceClient) error,
) error {
	return persist(ctx, func() error {
		return in.alone(p, func() error {
			if !in.bed.Running(p.Name) {
				return nil
			}
			ctx, cancel := context.WithTimeout(ctx, controlPatience)
			defer cancel()
			return send(ctx, simv1connect.NewControlServiceClient(in.bed.Node(p.Name).Client))
		})
	})
}

// control sets one of a node's controls. Of overlapping episodes, the last counts.
func (in *Injector) control(ctx context.Context, p netfile.Process, kind scenario.Kind) error {
	return in.command(ctx, p, func(ctx context.Context, controls simv1connect.ControlServiceClient) (err error) {
		var fault scenario.Fault
		for _, e := range in.inForce(p, kind) {
			fault = *e.Fault
		}
		switch kind {
		case scenario.Halt:
			_, err = controls.Halt(ctx, &simv1.HaltRequest{Halted: fault.Kind == kind})
		case scenario.ClockSkew:
			_, err = controls.SkewClock(ctx, &simv1.SkewClockRequest{OffsetMs: int64(fault.OffsetS * 1000)})
		case scenario.StaleReads:
			_, err = controls.StaleReads(ctx,
				&simv1.StaleReadsRequest{Share: fault.Share, Blocks: uint32(fault.Blocks)})
		case scenario.DropTxs:
			_, err = controls.DropTransactions(ctx, &simv1.DropTransactionsRequest{Share: fault.Share})
		}
		return err
	})
}

func (in *Injector) seed(e *episode, p netfile.Process) uint64 {
	return in.bed.Plan.Random(p.Name, e.number).Uint64()
}

// eachLedger acts once on each ledger of the target, from the machine of its first node there.
func (in *Injector) eachLedger(e *episode, act func(netfile.Process) error) error {
	nodes := slices.DeleteFunc(e.a.members(), func(p netfile.Process) bool { return p.Role != netfile.RoleLedger })
	return in.each(slices.CompactFunc(nodes, func(a, b netfile.Process) bool { return a.Ledger == b.Ledger }), act)
}

func (in *Injector) reorg(ctx context.Context, e *episode) error {
	return in.eachLedger(e, func(p netfile.Process) error {
		return in.command(ctx, p, func(ctx context.Context, controls simv1connect.ControlServiceClient) error {
			response, err := controls.Reorg(ctx,
				&simv1.ReorgRequest{Depth: uint32(e.Depth), Drop: e.Drop, Seed: in.seed(e, p)})
			if err == nil {
				in.note(e, "%s lost %d blocks and %d transactions", p.Ledger.Name, response.Blocks,
					response.DroppedTransactions)
			}
			return err
		})
	})
}

// admin has a ledger's admin make a change, and waits until it is final.
func (in *Injector) admin(ctx context.Context, number int, change registry.Change) error {
	return persist(ctx, func() error {
		_, err := in.bed.Admins[number].Admin(ctx, change)
		return err
	})
}

// rotate replaces a drawn share of each ledger's validators, and at least one.
func (in *Injector) rotate(ctx context.Context, e *episode) error {
	return in.eachLedger(e, func(p netfile.Process) error {
		in.mu.Lock()
		validators := slices.Clone(in.validators[p.Ledger.Name])
		places := in.bed.Plan.Random(p.Name, e.number).Perm(len(validators))
		// On CometBFT validator i is node i, and its key must be on that node's machine.
		places = slices.DeleteFunc(places, func(place int) bool {
			return !in.bed.Local(p.Ledger.Nodes[place%len(p.Ledger.Nodes)].Name)
		})
		var err error
		for _, place := range places[:min(len(places), max(1, int(math.Round(e.Replace*float64(len(validators))))))] {
			if validators[place], err = in.bed.Layout.NewValidator(p.Ledger, place); err != nil {
				break
			}
		}
		in.validators[p.Ledger.Name] = validators
		in.mu.Unlock()
		if err != nil {
			return err
		}
		return in.admin(ctx, in.numbers[p.Ledger.Name],
			registry.Change{Rotate: new(in.bed.Network.TrustRoot(p.Ledger, validators))})
	})
}

// addRelays registers the new relays with every ledger, then publishes the roster and starts them.
// A ledger that is down learns of them when it returns, and does not hold up the rest for long.
func (in *Injector) addRelays(ctx context.Context, e *episode) error {
	var registering errgroup.Group
	var slowest time.Duration
	for number, l := range in.bed.Plan.Ledgers {
		slowest = max(slowest, l.LongestGap()+l.Finality())
		for _, relay := range e.a.members() {
			if in.bed.Local(relay.Name) {
				registering.Go(func() error {
					return in.admin(ctx, number,
						registry.Change{SetRelay: &registry.Node{Name: relay.Name, Key: registry.Key(relay.Key)}})
				})
			}
		}
	}
	err := sleepUntil(ctx, time.Now().Add(slowest+controlPatience))
	if err == nil {
		err = in.join(ctx, e)
	}
	return errors.Join(err, registering.Wait())
}

func (in *Injector) join(ctx context.Context, e *episode) error {
	in.mu.Lock()
	for _, relay := range e.a.members() {
		in.gone[relay.Name] = false
		in.joined = max(in.joined,
			1+slices.IndexFunc(in.bed.Network.Relays, func(r netfile.Relay) bool { return r.Name == relay.Name }))
	}
	in.mu.Unlock()
	if err := in.rewire(); err != nil {
		return err
	}
	return in.each(e.a.members(), func(p netfile.Process) error {
		return in.alone(p, func() error { return in.bed.Start(ctx, p.Name, false) })
	})
}
