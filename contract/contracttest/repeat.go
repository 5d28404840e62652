package contracttest

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"tidewater.example/ferry/contract"
)

// repeats is how often each run of a handler is repeated. A map of two keys comes in its usual order seven times in
// eight, so one call that depends on that order passes once in 6,000 tests. See journal/bugs/map-order-passes-tests.md.
const repeats = 64

// repeated returns the contract with handlers that fail the test if validators could disagree about what they do.
func repeated(t testing.TB, service string, c contract.Contract) contract.Contract {
	calling := func(name string, handle *func(contract.Context, contract.Call) error) {
		*handle = checked(&repeater{t: t, handler: name + " of " + service}, *handle,
			func(call *contract.Call) *[]byte { return &call.Payload })
	}
	calling("Send", &c.Send)
	calling("Propose", &c.Propose)
	calling("Prepare", &c.Prepare)
	calling("Commit", &c.Commit)
	calling("Abort", &c.Abort)
	if c.Decode != nil && c.Execute != nil {
		c.Decode, c.Execute = checkedDecoding(&repeater{t: t, handler: "Decode or Execute of " + service}, c)
	} else if execute := c.Execute; execute != nil {
		r := &repeater{t: t, handler: "Execute of " + service}
		c.Execute = func(ctx contract.Context, call contract.Call) ([]byte, error) {
			return r.run(ctx, &call.Payload, func(ctx contract.Context) ([]byte, error) { return execute(ctx, call) })
		}
	}
	c.Callback = (&repeater{t: t, handler: "Callback of " + service}).settling(c.Callback)
	c.Rollback = (&repeater{t: t, handler: "Rollback of " + service}).settling(c.Rollback)
	c.Abandon = (&repeater{t: t, handler: "Abandon of " + service}).settling(c.Abandon)
	c.Invoke = checked(&repeater{t: t, handler: "Invoke of " + service}, c.Invoke,
		func(in *contract.Invocation) *[]byte { return &in.Payload })
	c.Timer = checked(&repeater{t: t, handler: "Timer of " + service}, c.Timer,
		func(timer *contract.Timer) *[]byte { return &timer.Payload })
	return c
}

// A repeater checks one handler, until it has reported it.
type repeater struct {
	t        testing.TB
	handler  string
	reported bool
}

type settler = func(contract.Context, contract.Outcome) error

func (r *repeater) settling(settle settler) settler {
	return checked(r, settle, func(outcome *contract.Outcome) *[]byte { return &outcome.Result })
}

// checked wraps a handler that has no result. lent finds the bytes of its input that it may change.
func checked[Input any](
	r *repeater, handle func(contract.Context, Input) error, lent func(*Input) *[]byte,
) func(contract.Context, Input) error {
	if handle == nil {
		return nil
	}
	return func(ctx contract.Context, input Input) error {
		_, err := r.run(ctx, lent(&input), func(ctx contract.Context) ([]byte, error) {
			return nil, handle(ctx, input)
		})
		return err
	}
}

type handler func(contract.Context) ([]byte, error)

// run runs a handler once for the ledger, and then repeats it to no effect. Each run finds a fresh copy in input.
func (r *repeater) run(ctx contract.Context, input *[]byte, handle handler) ([]byte, error) {
	original := bytes.Clone(*input)
	first := &trace{Context: ctx, found: &found{values: map[string][]byte{}}, writes: map[string]string{}}
	result, err := handle(first)
	result = bytes.Clone(result)
	did := first.effects(result, err)
	for i := 0; i < repeats && !r.reported; i++ {
		*input = bytes.Clone(original)
		if again := first.repeat(handle); again != did {
			r.reported = true
			r.t.Errorf("%s is not deterministic, and would stop validators. Does it range over a map, or use a clock, "+
				"random numbers or a variable that outlives it?\nOne run: %.2000s\nAnother: %.2000s",
				r.handler, did, again)
		}
	}
	return result, err
}

// found is what a handler's first run found, and its repeats must find again.
type found struct {
	// values are those that it overwrote.
	values  map[string][]byte
	answers []answer
}

// An answer is that of one Context.Send, Defer, Complete or After.
type answer struct {
	call contract.Call
	err  error
}

// A trace is the context of one run, which notes what the run does. Only the first run reaches the ledger.
type trace struct {
	contract.Context
	found     *found
	repeating bool

	writes      map[string]string
	sends, logs []string
}

func (t *trace) repeat(handle handler) (effects string) {
	defer func() {
		if cause := recover(); cause != nil {
			effects = fmt.Sprint("panic: ", cause)
		}
	}()
	again := &trace{Context: t.Context, found: t.found, repeating: true, writes: map[string]string{}}
	return again.effects(handle(again))
}

// effects is all that validators must agree on. The order of writes is no part of it, and fmt sorts them.
func (t *trace) effects(result []byte, err error) string {
	if err != nil {
		return fmt.Sprintf("error %q, not ready: %v", err, errors.Is(err, contract.ErrNotReady))
	}
	return fmt.Sprintf("result %q, writes %q, sends %v, logs %q", result, t.writes, t.sends, t.logs)
}

func (t *trace) Get(key string) []byte {
	if value, written := t.writes[key]; written {
		return append([]byte(nil), value...)
	}
	if value, overwritten := t.found.values[key]; overwritten {
		return bytes.Clone(value)
	}
	return t.Context.Get(key)
}

func (t *trace) Set(key string, value []byte) {
	if !t.repeating {
		if _, written := t.writes[key]; !written {
			t.found.values[key] = t.Context.Get(key)
		}
		t.Context.Set(key, value)
	}
	t.writes[key] = string(value)
}

func (t *trace) Delete(key string) { t.Set(key, nil) }

func (t *trace) Log(data []byte) {
	if !t.repeating {
		t.Context.Log(data)
	}
	t.logs = append(t.logs, string(data))
}

func (t *trace) Send(request contract.Request) (contract.Call, error) {
	what := fmt.Sprintf("(%q to %v, lane %d, timeout %v, long: %t, legs %v, terms %q, attachments %v)",
		request.Payload, request.To, request.Lane, request.Timeout, request.Long, request.Legs, request.Terms,
		request.Attachments)
	return t.ask(what, func() (contract.Call, error) { return t.Context.Send(request) })
}

func (t *trace) Attach(attachments ...contract.Attachment) error {
	return t.tell(fmt.Sprintf("(attach %v)", attachments), func() error { return t.Context.Attach(attachments...) })
}

func (t *trace) Defer() error { return t.tell("(defer)", t.Context.Defer) }

func (t *trace) Complete(completion contract.Completion) error {
	return t.tell(fmt.Sprintf("(complete %+v)", completion), func() error { return t.Context.Complete(completion) })
}

func (t *trace) After(delay time.Duration, payload []byte) error {
	return t.tell(fmt.Sprintf("(%q after %v)", payload, delay), func() error { return t.Context.After(delay, payload) })
}

func (t *trace) tell(what string, do func() error) error {
	_, err := t.ask(what, func() (contract.Call, error) { return contract.Call{}, do() })
	return err
}

// ask gives a repeat the answer that the first run got at the same place.
func (t *trace) ask(what string, do func() (contract.Call, error)) (contract.Call, error) {
	place := len(t.sends)
	t.sends = append(t.sends, what)
	if !t.repeating {
		call, err := do()
		call.Payload = bytes.Clone(call.Payload)
		t.found.answers = append(t.found.answers, answer{call, err})
	}
	if place >= len(t.found.answers) {
		// This run differs from the first, unless both end in the same error.
		return contract.Call{}, nil
	}
	given := t.found.answers[place]
	given.call.Payload = bytes.Clone(given.call.Payload)
	return given.call, given.err
}
