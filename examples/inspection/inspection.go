// Package inspection is a customs contract that clears most containers at once, and leaves some for an officer.
package inspection

import (
	"encoding/json"
	"errors"
	"strings"
	"time"

	"tidewater.example/ferry/contract"
)

// Customs takes calls whose payload is a container's number, and inspects those that start with "X". An officer ends an
// inspection by invoking it with "pass NUMBER" or "fail NUMBER". It logs a reminder if one is open after remindAfter.
func Customs(remindAfter time.Duration) contract.Contract {
	return contract.Contract{
		Execute: func(ctx contract.Context, call contract.Call) ([]byte, error) {
			if !strings.HasPrefix(string(call.Payload), "X") {
				return []byte("cleared"), nil
			}
			return nil, open(ctx, call, remindAfter)
		},
		Invoke: decide,
		Abandon: func(ctx contract.Context, outcome contract.Outcome) error {
			container := string(ctx.Get(nameOf(outcome.Pair, outcome.Index)))
			finish(ctx, container, outcome.Reason.String())
			return nil
		},
		Timer: func(ctx contract.Context, timer contract.Timer) error {
			// The timer names its call, since the same container may be in a later inspection by now.
			if container := ctx.Get(string(timer.Payload)); container != nil {
				ctx.Log([]byte("overdue " + string(container)))
			}
			return nil
		},
	}
}

// nameOf is a call's name in the state, which maps it to its container and back.
func nameOf(pair contract.Pair, index uint64) string {
	name, _ := json.Marshal(contract.Completion{Pair: pair, Index: index}) // It has only strings and numbers.
	return string(name)
}

func open(ctx contract.Context, call contract.Call, remindAfter time.Duration) error {
	container, name := string(call.Payload), nameOf(call.Pair, call.Index)
	if ctx.Get(container) != nil {
		return errors.New("the container is being inspected")
	}
	ctx.Set(container, []byte(name))
	ctx.Set(name, call.Payload)
	ctx.Log([]byte("inspect " + container))
	return errors.Join(ctx.Defer(), ctx.After(remindAfter, []byte(name)))
}

func decide(ctx contract.Context, request contract.Invocation) error {
	word, container, _ := strings.Cut(string(request.Payload), " ")
	var completion contract.Completion
	if word != "pass" && word != "fail" || json.Unmarshal(ctx.Get(container), &completion) != nil {
		return errors.New("want pass or fail, and a container that is being inspected")
	}
	completion.Refuse, completion.Result = word == "fail", []byte(word+"ed by "+request.Token)
	finish(ctx, container, word+"ed")
	return ctx.Complete(completion)
}

func finish(ctx contract.Context, container, how string) {
	ctx.Delete(string(ctx.Get(container)))
	ctx.Delete(container)
	ctx.Log([]byte(how + " " + container))
}
