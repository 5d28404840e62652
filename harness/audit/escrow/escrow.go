// Package escrow is the audit's contract. It locks an amount with each call, pays or refunds it on
// the outcome, and enters every run of a handler in a book that anyone with a token can read.
//
// It checks no order and drops no repeat, so whatever a ledger does wrong stays in the book.
package escrow

import (
	"encoding/json"
	"errors"
	"fmt"
	"strconv"

	"tidewater.example/ferry/contract"
)

// Name is the contract's name in a network file.
const Name = "escrow"

// ForwardLane carries the calls that Execute makes.
const ForwardLane = 250

const pageBytes = 128 << 10

// Pair is the unit of order, with services written ledger/service.
type Pair struct {
	From, To string
	Lane     uint32
}

// Step names the handler behind an entry.
type Step string

// A Doomed entry is written by a run that goes on to fail, and must never be read.
const (
	Locked   Step = "locked"
	Executed Step = "executed"
	Paid     Step = "paid"
	Refunded Step = "refunded"
	Doomed   Step = "doomed"
)

// Entry is one line of a service's book. Times are the block's, in Unix milliseconds.
type Entry struct {
	Step     Step
	Pair     Pair
	Index    uint64
	Height   uint64
	Time     int64
	Order    Order
	Key      string          `json:",omitempty"`
	Sum      string          `json:",omitempty"`
	Size     uint64          `json:",omitempty"`
	Deadline int64           `json:",omitempty"`
	Reason   contract.Reason `json:",omitempty"`
	Result   string          `json:",omitempty"`
}

// Account is a service's totals.
type Account struct {
	Entries, Calls                   uint64
	Locked, Paid, Refunded, Received uint64
}

// Page answers a query, whose input is the decimal number of entries to skip.
type Page struct {
	Account Account
	Entries []json.RawMessage
}

// Contract returns the handlers.
func Contract() contract.Contract {
	return contract.Contract{
		Send:     send,
		Execute:  execute,
		Callback: func(ctx contract.Context, o contract.Outcome) error { return release(ctx, o, Paid) },
		Rollback: func(ctx contract.Context, o contract.Outcome) error { return release(ctx, o, Refunded) },
		Query:    query,
	}
}

func send(ctx contract.Context, call contract.Call) error {
	entry := lock(ctx, call)
	if entry.Order.Act == Deny {
		return doom(ctx, entry, errors.New("denied"))
	}
	return nil
}

func lock(ctx contract.Context, call contract.Call) Entry {
	entry := enter(ctx, describe(Locked, call))
	put(ctx, lockKey(call.Pair, call.Index), entry)
	return entry
}

func sendChild(ctx contract.Context, parent Order, to contract.Address, lane uint8) error {
	payload := parent.Child().Payload(0)
	call, err := ctx.Send(contract.Request{To: to, Lane: lane, Payload: payload})
	if err == nil {
		lock(ctx, call)
	}
	return err
}

func execute(ctx contract.Context, call contract.Call) ([]byte, error) {
	entry := enter(ctx, describe(Executed, call))
	switch order := entry.Order; order.Act {
	case Refuse:
		// Refused whether or not there was room for the call.
		_ = sendChild(ctx, order, call.From, ForwardLane)
		return nil, doom(ctx, entry, errors.New("refused"))
	case Panic:
		panic(doom(ctx, entry, errors.New("asked to panic")))
	case Oversize:
		return make([]byte, MaxPayload+1), doom(ctx, entry, nil)
	case Slow, Stuck:
		if order.Act == Stuck || call.Waited.Milliseconds() < int64(order.N) {
			return nil, doom(ctx, entry, contract.ErrNotReady)
		}
	case Forward:
		if err := sendChild(ctx, order, call.From, ForwardLane); err != nil {
			return nil, doom(ctx, entry, err)
		}
	}
	return []byte(entry.Sum), nil
}

func release(ctx contract.Context, outcome contract.Outcome, step Step) error {
	key := lockKey(outcome.Pair, outcome.Index)
	locked := get[Entry](ctx, key)
	ctx.Delete(key)
	order := locked.Order
	entry := enter(ctx, Entry{Step: step, Pair: pairOf(outcome.Pair), Index: outcome.Index, Order: order,
		Key: outcome.Key, Reason: outcome.Reason, Result: string(outcome.Result)})
	switch {
	case order.Act == Broken, order.Act == Flaky && ctx.Height() < locked.Height+order.N:
		return doom(ctx, entry, errors.New("the handler fails"))
	case order.Act == Again:
		if err := sendChild(ctx, order, outcome.To, outcome.Lane); err != nil {
			return doom(ctx, entry, err)
		}
	}
	return nil
}

func query(state contract.Reader, input []byte) ([]byte, error) {
	next, err := strconv.ParseUint(string(input), 10, 64)
	if err != nil {
		return nil, err
	}
	page := Page{Account: get[Account](state, "account")}
	for size := 0; next < page.Account.Entries && size < pageBytes; next++ {
		entry := state.Get(entryKey(next))
		page.Entries = append(page.Entries, entry)
		size += len(entry) + 1
	}
	return json.Marshal(page)
}

func describe(step Step, call contract.Call) Entry {
	return Entry{Step: step, Pair: pairOf(call.Pair), Index: call.Index, Order: Parse(call.Payload),
		Key: call.Key, Sum: Sum(call.Payload), Size: uint64(len(call.Payload)), Deadline: call.Deadline.UnixMilli()}
}

func doom(ctx contract.Context, entry Entry, err error) error {
	entry.Step = Doomed
	enter(ctx, entry)
	return err
}

func enter(ctx contract.Context, entry Entry) Entry {
	entry.Height, entry.Time = ctx.Height(), ctx.Now().UnixMilli()
	account := get[Account](ctx, "account")
	put(ctx, entryKey(account.Entries), entry)
	account.Entries++
	switch amount := entry.Order.Amount; entry.Step {
	case Locked:
		account.Calls++
		account.Locked += amount
	case Executed:
		account.Received += amount
	case Paid:
		account.Locked -= amount
		account.Paid += amount
	case Refunded:
		account.Locked -= amount
		account.Refunded += amount
	}
	put(ctx, "account", account)
	return entry
}

func pairOf(p contract.Pair) Pair { return Pair{p.From.String(), p.To.String(), uint32(p.Lane)} }

func entryKey(n uint64) string { return fmt.Sprintf("entry/%012d", n) }

func lockKey(p contract.Pair, index uint64) string {
	return fmt.Sprintf("lock/%s/%d/%d", p.To, p.Lane, index)
}

func get[T any](state contract.Reader, key string) (value T) {
	if data := state.Get(key); data != nil {
		if err := json.Unmarshal(data, &value); err != nil {
			panic(err)
		}
	}
	return value
}

func put(ctx contract.Context, key string, value any) {
	data, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	ctx.Set(key, data)
}
