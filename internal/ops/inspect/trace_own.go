package inspect

import (
	"context"
	"errors"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
)

// TraceOwn is Inspector.Trace for an app, which sees through a gateway only its own calls and its own end of a pair.
func TraceOwn(ctx context.Context, gateway *client.Client, service, key string) ([]Trace, error) {
	found, err := gateway.Lookup(ctx, service, key)
	if err != nil || found.GetStage() == ferryv1.Stage_STAGE_NOT_FOUND {
		return nil, err
	}
	t := Trace{Service: service, Call: CallOf(found)}
	if t.Call.Deal != nil {
		t.explainDeal(make([]farCall, len(t.Call.Deal.Legs)))
	} else if t.Call.Index > 0 {
		t.Steps = stepsOf(&t.Call)
	}
	t.setTime("saved", t.Call.Saved)
	t.setTime("settled", t.Call.Settled)
	if t.Call.Index == 0 || t.Call.Deal != nil || t.Call.Stage == "settled" {
		return []Trace{t}, nil
	}
	ends, err := gateway.Pairs(ctx, found.Pair)
	if err != nil {
		return nil, err
	}
	if len(ends) != 1 {
		return nil, errors.New("the gateway gave no status of the pair")
	}
	t.explain(&PairStatus{Pair: t.Call.Pair, Source: pairEndOf(ends[0], time.Now())}, new(Snapshot), farUnknown)
	return []Trace{t}, nil
}
