package abi

import (
	"bytes"

	"tidewater.example/ferry/contract"
)

type (
	callHandler    = func(contract.Context, contract.Call) error
	outcomeHandler = func(contract.Context, contract.Outcome) error
)

// callField returns the handler's field if it takes a call and has no result, and otherwise nil.
func callField(c *contract.Contract, h Handler) *callHandler {
	switch h {
	case Send:
		return &c.Send
	case Propose:
		return &c.Propose
	case Prepare:
		return &c.Prepare
	case Commit:
		return &c.Commit
	case Abort:
		return &c.Abort
	}
	return nil
}

// outcomeField is callField for a handler that takes an outcome.
func outcomeField(c *contract.Contract, h Handler) *outcomeHandler {
	switch h {
	case Callback:
		return &c.Callback
	case Rollback:
		return &c.Rollback
	case Abandon:
		return &c.Abandon
	}
	return nil
}

// SetOf lists a contract's handlers.
func SetOf(c *contract.Contract) (set Set) {
	others := map[Handler]bool{
		Execute: c.Execute != nil, Invoke: c.Invoke != nil, Timer: c.Timer != nil, Query: c.Query != nil,
		ReadsTerms: c.ReadsTerms, ReadsAttachments: c.ReadsAttachments,
	}
	for h := range Handler(len(handlerNames)) {
		call, outcome := callField(c, h), outcomeField(c, h)
		if others[h] || call != nil && *call != nil || outcome != nil && *outcome != nil {
			set |= 1 << h
		}
	}
	return set
}

// Contract returns handlers that run a module's, and then return or panic as those did.
func Contract(set Set, module func(Run) Result) (c contract.Contract) {
	for h := range Handler(len(handlerNames)) {
		if set.Has(h) {
			bind(&c, h, module)
		}
	}
	return c
}

func bind(c *contract.Contract, h Handler, module func(Run) Result) {
	run := func(ctx contract.Context, input Record) ([]byte, error) {
		input.Now, input.Height = ctx.Now(), ctx.Height()
		return module(Run{h, ctx, input}).unpack()
	}
	do := func(ctx contract.Context, input Record) error {
		_, err := run(ctx, input)
		return err
	}
	switch call, outcome := callField(c, h), outcomeField(c, h); {
	case call != nil:
		*call = func(ctx contract.Context, call contract.Call) error { return do(ctx, Record{Call: call}) }
	case outcome != nil:
		*outcome = func(ctx contract.Context, o contract.Outcome) error {
			call := contract.Call{
				Pair: o.Pair, Index: o.Index, Key: o.Key, Payload: o.Result, Deal: o.Deal, Attachments: o.Attachments,
			}
			return do(ctx, Record{Call: call, Reason: o.Reason, Agreed: o.Agreed})
		}
	case h == Execute:
		c.Execute = func(ctx contract.Context, call contract.Call) ([]byte, error) {
			return run(ctx, Record{Call: call})
		}
	case h == Invoke:
		c.Invoke = func(ctx contract.Context, in contract.Invocation) error {
			return do(ctx, Record{Call: contract.Call{Key: in.Key, Payload: in.Payload}, Token: in.Token})
		}
	case h == Timer:
		c.Timer = func(ctx contract.Context, timer contract.Timer) error {
			return do(ctx, Record{Call: contract.Call{Deadline: timer.Due, Payload: timer.Payload}})
		}
	case h == Query:
		c.Query = func(state contract.Reader, input []byte) ([]byte, error) {
			return module(Run{Query, state, Record{Call: contract.Call{Payload: input}}}).unpack()
		}
	case h == ReadsTerms:
		c.ReadsTerms = true
	case h == ReadsAttachments:
		c.ReadsAttachments = true
	}
}

func (r Result) unpack() ([]byte, error) {
	switch {
	case r.Panic != nil:
		panic(r.Panic)
	case r.Status&Panicked != 0:
		panic(string(r.Output))
	case r.Status != 0:
		return nil, errorOf(r.Status, string(r.Output))
	}
	return r.Output, nil
}

// Serve runs one of a contract's handlers for a guest.
func Serve(c *contract.Contract, h Handler, ctx contract.Context, in *Record) (output []byte, status Status) {
	defer func() {
		if cause := recover(); cause != nil {
			output, status = []byte(Describe(cause)), Failed|Panicked
		}
	}()
	var err error
	switch call, outcome := callField(c, h), outcomeField(c, h); {
	case call != nil:
		err = (*call)(ctx, in.Call)
	case outcome != nil:
		err = (*outcome)(ctx, contract.Outcome{
			Pair: in.Pair, Index: in.Index, Key: in.Key, Reason: in.Reason, Result: in.Payload, Deal: in.Deal,
			Agreed: in.Agreed, Attachments: in.Attachments,
		})
	case h == Execute:
		output, err = decodeAndExecute(c, ctx, in.Call)
	case h == Invoke:
		err = c.Invoke(ctx, contract.Invocation{Key: in.Key, Token: in.Token, Payload: in.Payload})
	case h == Timer:
		err = c.Timer(ctx, contract.Timer{Due: in.Deadline, Payload: in.Payload})
	case h == Query:
		output, err = c.Query(ctx, in.Payload)
	}
	if err != nil {
		return []byte(err.Error()), statusOf(err)
	}
	return output, 0
}

// decodeAndExecute runs Decode at its call's turn, since its value cannot leave the module.
func decodeAndExecute(c *contract.Contract, ctx contract.Context, call contract.Call) (_ []byte, err error) {
	if c.Decode != nil {
		if call.Decoded, err = c.Decode(bytes.Clone(call.Payload)); err != nil {
			return nil, err
		}
	}
	return c.Execute(ctx, call)
}
