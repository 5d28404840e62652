package app

import (
	"encoding/json"
	"errors"
	"time"

	"tidewater.example/ferry/contract"
)

// Deferral is how long a call that asks to be deferred stays pending: under 4.1 s.
func (id ID) Deferral() time.Duration {
	return time.Duration(mix(uint64(id), 2)>>52) * time.Millisecond
}

// job is what Execute leaves to its timer.
type job struct {
	Pair       contract.Pair
	Index      uint64
	ID         ID
	Spec       Spec
	PayloadSum uint32
}

func (j job) postpone(ctx contract.Context) error {
	encoded, err := json.Marshal(j)
	return errors.Join(err, ctx.Defer(), ctx.After(j.ID.Deferral(), encoded))
}

// complete does its work before it knows that the call is still pending.
func complete(ctx contract.Context, timer contract.Timer) error {
	var j job
	err := json.Unmarshal(timer.Payload, &j)
	completion := contract.Completion{Pair: j.Pair, Index: j.Index, Refuse: j.Spec.Behaviour&Refuse != 0}
	if err == nil && !completion.Refuse {
		completion.Result, err = j.work(ctx)
	}
	if err != nil {
		return err
	}
	return ctx.Complete(completion)
}
