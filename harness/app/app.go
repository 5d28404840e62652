// Package app is the contract that scenario load runs. Each call's payload says how it is to behave.
//
// The app is a witness and not a guard: it neither checks order nor drops repeats, so whatever the
// broker does to it shows in its log and its accounts. Handlers that are to fail do their work
// first, so that writes which the broker should have discarded show too.
package app

import (
	"encoding/binary"
	"errors"
	"time"

	"tidewater.example/ferry/contract"
)

// Name is the name under which ledgers register the contract.
const Name = "harness"

var (
	errRefused  = errors.New("refused as asked")
	errCallback = errors.New("callback fails as asked")
	errKey      = errors.New("the key is not one of the harness app's")
)

// Contract returns the app's handlers.
func Contract() contract.Contract {
	return contract.Contract{
		Send: send, Execute: execute, Callback: settle, Rollback: rollback, Timer: complete, Query: query,
		ReadsAttachments: true,
	}
}

func send(ctx contract.Context, call contract.Call) error {
	id, _, ok := ParseKey(call.Key)
	if !ok {
		return errKey
	}
	lock(ctx, id, call, Sum(call.Payload))
	return nil
}

func lock(ctx contract.Context, id ID, call contract.Call, payloadSum uint32) {
	timeout := call.Deadline.UnixMilli() - ctx.Now().UnixMilli()
	note(ctx, Entry{
		Kind: Sent, Tag: TagOf(call.Pair), Index: call.Index, ID: id, Sum: payloadSum, Detail: uint32(timeout),
	})
}

func execute(ctx contract.Context, call contract.Call) ([]byte, error) {
	id, spec, err := ParsePayload(call.Payload)
	if err != nil {
		return nil, err
	}
	Spend(time.Duration(spec.ExecuteUs) * time.Microsecond)
	j, defers := job{call.Pair, call.Index, id, spec, Sum(call.Payload)}, spec.Behaviour&Defer != 0
	var result []byte
	if defers {
		err = j.postpone(ctx)
	} else {
		result, err = j.work(ctx)
	}
	switch {
	case err != nil:
		return nil, err
	case call.Waited < time.Duration(spec.StallMs)*time.Millisecond:
		return nil, contract.ErrNotReady
	case spec.Behaviour&Panic != 0:
		panic("panicked as asked")
	case spec.Behaviour&Refuse != 0 && !defers:
		return nil, errRefused
	}
	return result, nil
}

func (j job) work(ctx contract.Context) (result []byte, err error) {
	result = AppendResult(nil, j.ID, j.PayloadSum, j.Spec.ResultBytes)
	note(ctx, Entry{
		Kind: Executed, Tag: TagOf(j.Pair), Index: j.Index, ID: j.ID, Sum: j.PayloadSum, Detail: Sum(result),
	})
	if j.Spec.Behaviour&FollowOn != 0 {
		err = followOn(ctx, j.ID.FollowOn(), j.Pair)
	}
	return result, err
}

// Spend keeps a core busy, as a handler that computes would. Nothing that the app writes depends on it.
func Spend(duration time.Duration) {
	if duration == 0 {
		return
	}
	for start := time.Now(); time.Since(start) < duration; {
		continue
	}
}

// followOnPrefix starts the state keys that map the broker's key for a follow-on call to its ID.
const followOnPrefix = "f"

func followOn(ctx contract.Context, id ID, parent contract.Pair) error {
	payload := AppendPayload(nil, id, FollowOnSpec)
	call, err := ctx.Send(contract.Request{To: parent.From, Lane: parent.Lane, Payload: payload})
	// The checker allows a refusal only where a call asks for one, so this app waits.
	if errors.Is(err, contract.ErrBusy) {
		return contract.ErrNotReady
	}
	if err != nil {
		return err
	}
	ctx.Set(followOnPrefix+call.Key, binary.LittleEndian.AppendUint64(nil, uint64(id)))
	lock(ctx, id, call, Sum(payload))
	return nil
}

func settle(ctx contract.Context, outcome contract.Outcome) error {
	return finish(ctx, CalledBack, outcome)
}

func rollback(ctx contract.Context, outcome contract.Outcome) error {
	return finish(ctx, RolledBack, outcome)
}

func finish(ctx contract.Context, kind Kind, outcome contract.Outcome) error {
	id, behaviour, ok := ParseKey(outcome.Key)
	if !ok {
		// An outcome for no known call is logged under ID 0, for the checker to find.
		if stored := ctx.Get(followOnPrefix + outcome.Key); len(stored) == 8 {
			id = ID(binary.LittleEndian.Uint64(stored))
			ctx.Delete(followOnPrefix + outcome.Key)
		}
	}
	note(ctx, Entry{
		Kind: kind, Tag: TagOf(outcome.Pair), Index: outcome.Index, ID: id, Sum: Sum(outcome.Result),
		Detail: uint32(outcome.Reason),
	})
	if behaviour&CallbackFails != 0 {
		return errCallback
	}
	return nil
}

// note logs a handler's run and books it to the pair's account.
func note(ctx contract.Context, entry Entry) {
	key := string(AppendQuery(make([]byte, 0, queryBytes), entry.Tag, entry.Kind != Executed))
	account, _ := ParseAccount(ctx.Get(key)) // Only note writes this key.
	account.book(entry)
	buffer := account.append(make([]byte, 0, 64))
	ctx.Set(key, buffer)
	ctx.Log(entry.append(buffer[len(buffer):]))
}

func query(state contract.Reader, input []byte) ([]byte, error) {
	return state.Get(string(input)), nil
}
