package load

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/registry"
)

const (
	waiveEvery    = 250 * time.Millisecond
	waivePatience = 30 * time.Second
	mostWaivers   = 1024
)

// waive is the ledger's admin (R6). Once a failing handler holds a pair, it waives each of the pair's
// calls that is scripted to fail and has its verdict, and no other: a handler that fails unasked stays stuck.
func (d *Driver) waive(ctx context.Context) {
	if len(d.failing) == 0 {
		return
	}
	type name struct {
		from, to string
		lane     uint32
	}
	pairs := map[name]uint32{}
	for number := range d.failing {
		pair := d.Plan.Pairs[number]
		pairs[name{
			d.addresses[pair.From][pair.FromService], d.addresses[pair.To][pair.ToService], uint32(pair.Lane),
		}] = number
	}
	var asked sync.Map // of calls' numbers
	var requests errgroup.Group
	requests.SetLimit(mostWaivers)
	for sleep(ctx, waiveEvery) {
		for _, status := range d.held(ctx) {
			pair, ok := pairs[name{status.Pair.GetFrom(), status.Pair.GetTo(), status.Pair.GetLane()}]
			if !ok || status.Hold != ferryv1.Hold_HOLD_HANDLER {
				continue
			}
			for _, number := range d.failing[pair] {
				call, _ := d.Calls.Get(d.id(number))
				if index := uint64(call.Index); index <= status.Callback || index > status.Received {
					continue
				}
				if _, already := asked.LoadOrStore(number, true); !already {
					requests.Go(func() error {
						if d.sendWaiver(ctx, pair, uint64(call.Index)) != nil {
							asked.Delete(number)
						}
						return nil
					})
				}
			}
		}
	}
	_ = requests.Wait()
}

// held returns nothing for a ledger that is down. The next round asks again.
func (d *Driver) held(ctx context.Context) []*ferryv1.PairStatus {
	ctx, cancel := context.WithTimeout(ctx, waivePatience)
	defer cancel()
	response, _ := d.Admin.Held(ctx, &ledgerv1.HeldRequest{Limit: mostWaivers})
	return response.GetPairs()
}

func (d *Driver) sendWaiver(ctx context.Context, number uint32, index uint64) error {
	ctx, cancel := context.WithTimeout(ctx, waivePatience)
	defer cancel()
	pair := d.Plan.Pairs[number]
	_, err := d.Admin.Admin(ctx, registry.Change{Waive: &registry.Waiver{
		From: d.Plan.Services[pair.FromService].Name,
		Peer: d.Plan.Ledgers[pair.To].Name, To: d.Plan.Services[pair.ToService].Name,
		Lane: pair.Lane, Index: index,
	}})
	return err
}
