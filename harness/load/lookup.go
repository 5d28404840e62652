package load

import (
	"context"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/harness/record"
	"tidewater.example/ferry/internal/transport/ledger"
)

const (
	lookUpEvery    = 50 * time.Millisecond
	lookUpPatience = 5 * time.Second
)

// ended is a call whose outcome was heard, and a block by which it had one.
type ended struct {
	id     app.ID
	key    string
	height uint64
}

// lookUp asks each gateway in turn about the call that ended last. The answer must be the outcome that was heard.
func (d *Driver) lookUp(ctx context.Context) {
	links := d.gateways.Links()
	for turn := 0; d.LookUps && sleep(ctx, lookUpEvery); turn++ {
		last := d.lastEnded.Load()
		if last == nil {
			continue
		}
		call, _ := d.Calls.Get(last.id)
		asking, cancel := context.WithTimeout(ctx, lookUpPatience)
		response, err := links[turn%len(links)].Lookup(asking, &ferryv1.LookupRequest{
			Service: d.Plan.Services[d.Plan.Pairs[call.Pair].FromService].Name, Key: last.key, MinHeight: last.height,
		})
		cancel()
		status := response.GetCall()
		switch {
		case err != nil && !ledger.Refusal(err):
		case status.GetStage() != ferryv1.Stage_STAGE_SETTLED:
			d.Calls.Mark(last.id, record.Denied)
		default:
			d.Calls.Heard(last.id,
				record.Outcome{Index: status.Index, Reason: contract.Reason(status.Reason), Result: status.Result})
		}
	}
}
