package abi_test

import (
	"errors"
	"fmt"
	"reflect"
	"testing"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/abi"
)

// fill gives each field of a value, however deep, something that no other has.
func fill(v reflect.Value, next *int) {
	switch *next++; {
	case v.Type() == reflect.TypeFor[time.Time]():
		v.Set(reflect.ValueOf(time.UnixMilli(int64(*next)).UTC()))
	case v.Kind() == reflect.Struct:
		for _, field := range v.Fields() {
			fill(field, next)
		}
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), next)
	case v.Kind() == reflect.Slice, v.Kind() == reflect.Array:
		if v.Kind() == reflect.Slice {
			v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		}
		for i := range v.Len() {
			fill(v.Index(i), next)
		}
	case v.Kind() == reflect.String:
		v.SetString(fmt.Sprint("text ", *next))
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	case v.CanInt():
		v.SetInt(int64(*next))
	case v.CanUint():
		v.SetUint(uint64(*next))
	}
}

func filled(kind reflect.Type) reflect.Value {
	v := reflect.New(kind).Elem()
	fill(v, new(int))
	return v
}

// ledger is a contract.Context that keeps the last request, and gives one answer.
type ledger struct {
	contract.Context
	asked any
	call  contract.Call
	err   error
}

func (*ledger) Now() time.Time { return time.UnixMilli(5).UTC() }
func (*ledger) Height() uint64 { return 6 }
func (l *ledger) Defer() error { return l.err }

func (l *ledger) Send(r contract.Request) (contract.Call, error) {
	l.asked = r
	return l.call, l.err
}

func (l *ledger) Complete(c contract.Completion) error {
	l.asked = c
	return l.err
}

func (l *ledger) Attach(attachments ...contract.Attachment) error {
	l.asked = attachments
	return l.err
}

func (l *ledger) After(delay time.Duration, payload []byte) error {
	l.asked = fmt.Sprintf("%v %d", delay, payload)
	return l.err
}

// across returns a contract as a ledger sees it, with its encoded inputs in between.
func across(t *testing.T, c contract.Contract) contract.Contract {
	return abi.Contract(abi.SetOf(&c), func(run abi.Run) (result abi.Result) {
		var in abi.Record
		if !in.Decode(run.Input.Append(nil)) {
			t.Errorf("%+v does not decode", run.Input)
		}
		result.Output, result.Status = abi.Serve(&c, run.Handler, run.State.(contract.Context), &in)
		return result
	})
}

// Whoever adds a handler, or a field to one's input, must carry it here too.
func TestEveryHandlerGetsEveryFieldOfItsInput(t *testing.T) {
	for field := range reflect.TypeFor[contract.Contract]().Fields() {
		var c contract.Contract
		own := reflect.ValueOf(&c).Elem().FieldByName(field.Name)
		switch field.Name {
		case "Version", "Previous", "Decode": // A ledger's state names the module, and Decode is part of Execute.
			continue
		case "ReadsTerms", "ReadsAttachments":
			if own.SetBool(true); !reflect.DeepEqual(across(t, c), c) {
				t.Errorf("%s is lost", field.Name)
			}
			continue
		}
		var got any
		own.Set(reflect.MakeFunc(field.Type, func(in []reflect.Value) (out []reflect.Value) {
			got = in[1].Interface()
			for result := range field.Type.Outs() {
				out = append(out, reflect.Zero(result))
			}
			return out
		}))
		if set := abi.SetOf(&c); set.String() != field.Name {
			t.Fatalf("a contract with only %s has the handlers %q", field.Name, set)
		}
		input := filled(field.Type.In(1))
		reflect.ValueOf(across(t, c)).FieldByName(field.Name).Call([]reflect.Value{reflect.ValueOf(&ledger{}), input})
		if !reflect.DeepEqual(got, input.Interface()) {
			t.Errorf("%s was given\n%+v, and got\n%+v", field.Name, input, got)
		}
	}
}

func TestDecodeRunsBeforeExecuteOnItsOwnCopy(t *testing.T) {
	execute := across(t, contract.Contract{
		Decode: func(payload []byte) (any, error) {
			if payload[0]++; len(payload) > 1 {
				return nil, errors.New("too long")
			}
			return payload, nil
		},
		Execute: func(_ contract.Context, call contract.Call) ([]byte, error) {
			return append(call.Decoded.([]byte), call.Payload...), nil
		},
	}).Execute
	for payload, want := range map[string]string{"a": "ba <nil>", "aa": " too long"} {
		got, err := execute(&ledger{}, contract.Call{Payload: []byte(payload)})
		if fmt.Sprint(string(got), " ", err) != want {
			t.Errorf("%s gave %q, %v", payload, got, err)
		}
	}
}

func askOf(l *ledger) abi.Ask {
	return func(request abi.Request, encoded []byte) []byte {
		return new(abi.Answer(l, request, encoded)).Append(nil)
	}
}

func TestEveryFieldOfARequestReachesTheLedger(t *testing.T) {
	l := &ledger{call: filled(reflect.TypeFor[contract.Call]()).Interface().(contract.Call)}
	request := filled(reflect.TypeFor[contract.Request]()).Interface().(contract.Request)
	l.call.Payload = request.Payload
	if call, err := askOf(l).Send(request); err != nil || !reflect.DeepEqual(l.asked, request) ||
		!reflect.DeepEqual(call, l.call) {
		t.Errorf("Send asked %+v, and got %+v, %v", l.asked, call, err)
	}
	completion := filled(reflect.TypeFor[contract.Completion]()).Interface().(contract.Completion)
	if err := askOf(l).Complete(completion); err != nil || !reflect.DeepEqual(l.asked, completion) {
		t.Errorf("Complete asked %+v, and got %v", l.asked, err)
	}
	if err := askOf(l).Attach(request.Attachments...); err != nil || !reflect.DeepEqual(l.asked, request.Attachments) {
		t.Errorf("Attach asked %+v, and got %v", l.asked, err)
	}
	if err := askOf(l).After(-time.Nanosecond, []byte{1}); err != nil || l.asked != "-1ns [1]" {
		t.Errorf("After asked %+v, and got %v", l.asked, err)
	}
}

func TestErrorsKeepTheirMeaningsBothWays(t *testing.T) {
	sentinels := []error{
		contract.ErrNotReady, contract.ErrNotPending, contract.ErrBusy, contract.ErrNotLong, contract.ErrNoDocument,
		contract.ErrErased,
	}
	for i, want := range append(sentinels, errors.New(""), errors.New("not ready"),
		fmt.Errorf("%w: full", contract.ErrNotReady), errors.Join(sentinels...)) {
		returned := across(t, contract.Contract{Send: func(contract.Context, contract.Call) error { return want }})
		for _, got := range []error{askOf(&ledger{err: want}).Defer(), returned.Send(&ledger{}, contract.Call{})} {
			if got == nil || got.Error() != want.Error() || i < len(sentinels) && any(got) != any(want) {
				t.Fatalf("%q has become %q", want, got)
			}
			for _, sentinel := range sentinels {
				if errors.Is(got, sentinel) != errors.Is(want, sentinel) {
					t.Errorf("%q has changed as to %q", want, sentinel)
				}
			}
		}
	}
}

func TestAGuestPassesOverANewFieldAndALedgerRefusesOne(t *testing.T) {
	known := abi.Record{Call: contract.Call{Key: "key"}}
	for _, unknown := range []string{"\xf8\x07\x01", "\xfa\x07\x03new"} {
		var got abi.Record
		if got.Decode(known.Append([]byte(unknown))); !reflect.DeepEqual(got, known) {
			t.Errorf("after %q the record is %+v", unknown, got)
		}
		l := new(ledger)
		if answer := abi.Answer(l, abi.AskSend, []byte(unknown)); answer.Text != "invalid_request" || l.asked != nil {
			t.Errorf("a request with %q was answered with %+v", unknown, answer)
		}
	}
}

func FuzzRequests(f *testing.F) {
	f.Add(uint32(0), new(filled(reflect.TypeFor[abi.Record]()).Interface().(abi.Record)).Append(nil))
	f.Fuzz(func(t *testing.T, request uint32, encoded []byte) {
		l := new(ledger)
		if answer := abi.Answer(l, abi.Request(request), encoded); answer.Status != 0 && l.asked != nil {
			t.Errorf("%+v was refused, and yet done", l.asked)
		}
	})
}
