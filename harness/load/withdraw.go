package load

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/harness/record"
)

const (
	// doubtDelay lets a call's other attempts be answered, which usually removes the doubt.
	doubtDelay       = 250 * time.Millisecond
	mostWithdrawals  = 2048
	withdrawPatience = 30 * time.Second
)

// withdraw settles the calls that had one attempt refused and another unanswered. A refusal speaks
// for one attempt only, so the client may not report failure until the key is barred (R7).
func (d *Driver) withdraw(ctx context.Context) {
	var requests errgroup.Group
	requests.SetLimit(mostWithdrawals)
	for sleep(ctx, longestSleep) {
		nowUs := time.Now().UnixMicro()
		for number, ok := d.doubts.pop(nowUs); ok; number, ok = d.doubts.pop(nowUs) {
			id, key := d.id(number), d.keys.get(number)
			call, _ := d.Calls.Get(id)
			if call.Index != 0 || call.Resolved() {
				continue
			}
			requests.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, withdrawPatience)
				defer cancel()
				ctx, visit := d.gateways.Visit(ctx)
				defer visit.End(nil)
				service := d.Plan.Services[d.Plan.Pairs[call.Pair].FromService].Name
				switch response, err := visit.Withdraw(ctx, &ferryv1.WithdrawRequest{Service: service, Key: key}); {
				case err != nil:
					visit.MoveOn()
					d.doubts.push(number, time.Now().Add(doubtDelay).UnixMicro())
				case response.GetCall().GetStage() == ferryv1.Stage_STAGE_WITHDRAWN:
					d.Calls.Mark(id, record.Withdrawn)
				default:
					d.Calls.Saved(id, response.GetCall().GetIndex())
				}
				return nil
			})
		}
	}
	_ = requests.Wait()
}
