package abi

import (
	"errors"
	"time"

	"tidewater.example/ferry/contract"
)

// A Request is a method of contract.Context that can fail.
type Request uint32

// The numbers are part of the interface.
const (
	AskSend Request = iota
	AskDefer
	AskComplete
	AskAfter
	AskAttach
)

var errInvalidRequest = errors.New("invalid_request")

// Answer does what a guest has asked. It refuses a request with a field that it does not know, since to drop that
// would be to do something else. The context may keep parts of the request, which must not change.
func Answer(ctx contract.Context, request Request, encoded []byte) (answer Record) {
	var in Record
	var err error
	switch whole := in.Decode(encoded); {
	case !whole || request > AskAttach:
		err = errInvalidRequest
	case request == AskSend:
		deal := in.deal()
		answer.Call, err = ctx.Send(contract.Request{
			To: in.To, Lane: in.Lane, Payload: in.Payload, Timeout: in.Span, Long: in.Long, Legs: deal.Legs,
			Terms: deal.Terms, Attachments: in.Attachments,
		})
		answer.Payload = nil
	case request == AskDefer:
		err = ctx.Defer()
	case request == AskComplete:
		err = ctx.Complete(contract.Completion{
			Pair: in.Pair, Index: in.Index, Refuse: in.Refuse, Result: in.Payload, Attachments: in.Attachments,
		})
	case request == AskAttach:
		err = ctx.Attach(in.Attachments...)
	default:
		err = ctx.After(in.Span, in.Payload)
	}
	if err != nil {
		return Record{Status: statusOf(err), Text: err.Error()}
	}
	return answer
}

// Ask makes a guest's requests. It is a function that gives one to Answer, and returns that one's encoded record.
type Ask func(Request, []byte) []byte

func (ask Ask) do(request Request, in Record) (contract.Call, error) {
	var answer Record
	answer.Decode(ask(request, in.Append(make([]byte, 0, len(in.Payload)+128))))
	return answer.Call, errorOf(answer.Status, answer.Text)
}

// Send implements contract.Context.
func (ask Ask) Send(r contract.Request) (contract.Call, error) {
	call, err := ask.do(AskSend, Record{Span: r.Timeout, Call: contract.Call{
		Pair: contract.Pair{To: r.To, Lane: r.Lane}, Payload: r.Payload, Long: r.Long, Attachments: r.Attachments,
		Deal: &contract.Deal{Legs: r.Legs, Terms: r.Terms},
	}})
	if err == nil {
		call.Payload = r.Payload
	}
	return call, err
}

// Defer implements contract.Context.
func (ask Ask) Defer() error {
	_, err := ask.do(AskDefer, Record{})
	return err
}

// Complete implements contract.Context.
func (ask Ask) Complete(c contract.Completion) error {
	_, err := ask.do(AskComplete, Record{
		Call:   contract.Call{Pair: c.Pair, Index: c.Index, Payload: c.Result, Attachments: c.Attachments},
		Refuse: c.Refuse,
	})
	return err
}

// After implements contract.Context.
func (ask Ask) After(delay time.Duration, payload []byte) error {
	_, err := ask.do(AskAfter, Record{Call: contract.Call{Payload: payload}, Span: delay})
	return err
}

// Attach implements contract.Context.
func (ask Ask) Attach(attachments ...contract.Attachment) error {
	_, err := ask.do(AskAttach, Record{Call: contract.Call{Attachments: attachments}})
	return err
}
