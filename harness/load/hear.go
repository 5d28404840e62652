package load

import (
	"context"
	"fmt"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/harness/record"
	"tidewater.example/ferry/internal/transport/failover"
)

// hearer returns a function that serves one outcome stream until it breaks. Each stream resumes where the last ended.
func (d *Driver) hearer() func(context.Context, *failover.Visit, func()) error {
	request := &ferryv1.OutcomesRequest{Live: true}
	return func(ctx context.Context, visit *failover.Visit, opened func()) error {
		stream, err := visit.Outcomes(ctx, request)
		if err != nil {
			return err
		}
		defer stream.Close()
		for {
			response, err := stream.Receive()
			if err != nil {
				return err
			}
			if len(response.Outcomes) > 0 {
				visit.Busy()
			}
			if err := d.hear(response.Outcomes, response.Height, time.Now().UnixMicro()); err != nil {
				return err
			}
			request = &ferryv1.OutcomesRequest{Cursor: response.Cursor}
			opened()
		}
	}
}

func (d *Driver) hear(outcomes []*ferryv1.Outcome, height uint64, nowUs int64) error {
	heard := 0
	for _, outcome := range outcomes {
		id, _, ok := app.ParseKey(outcome.Key)
		if !ok || id != d.id(id.Number()) || id.Number() >= d.Calls.Len() {
			continue // A follow-on call's, or an earlier run's.
		}
		pair, named := d.Plan.Pairs[d.Calls.Call(id.Number()).Pair], outcome.GetPair()
		if named.GetFrom() != d.addresses[pair.From][pair.FromService] ||
			named.GetTo() != d.addresses[pair.To][pair.ToService] || named.GetLane() != uint32(pair.Lane) {
			return fmt.Errorf("%w: the outcome of key %s names another pair, %v", errProtocol, outcome.Key, named)
		}
		if (outcome.Verdict == ferryv1.Verdict_VERDICT_EXECUTED) !=
			(outcome.Reason == ferryv1.Reason_REASON_UNSPECIFIED) {
			return fmt.Errorf("%w: the outcome of key %s has %v with %v", errProtocol, outcome.Key, outcome.Verdict,
				outcome.Reason)
		}
		if !d.Calls.Heard(id, record.Outcome{
			Index: outcome.Index, Reason: contract.Reason(outcome.Reason), Result: outcome.Result, HeardUs: nowUs,
		}) {
			return fmt.Errorf("%w: a stream that resumed from its cursor repeated the outcome of key %s",
				errProtocol, outcome.Key)
		}
		d.keys.forget(id.Number())
		if heard++; heard == 1 {
			d.lastEnded.Store(&ended{id, outcome.Key, height})
		}
	}
	d.counts.heard.Add(int64(heard))
	return nil
}
