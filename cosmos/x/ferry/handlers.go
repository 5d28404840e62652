package ferry

import (
	"errors"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/cosmos/api/modulev1"
)

// Handlers are a contract that another module serves. They mean what those of contract.Contract do.
//
// Each runs at the end of a block, on a branch of the whole chain's state and with a gas limit of its own.
// Its writes to any module, and its events, take effect only if the broker keeps the run. One that runs out
// of gas has panicked, so an Execute then rolls back its own call and no other.
type Handlers struct {
	// Send runs for a call that the module asked for with [Caller.Send], atomically with saving it.
	// It is the place to lock escrow. Without it every such call is allowed.
	Send func(sdk.Context, contract.Call) error
	// SendForApp runs in its place for a call that comes through a gateway, which no account has signed.
	// Without it every such call is refused.
	SendForApp func(sdk.Context, contract.Call) error
	Execute    func(sdk.Context, contract.Call) (result []byte, err error)
	Callback   func(sdk.Context, contract.Outcome) error
	Rollback   func(sdk.Context, contract.Outcome) error
	Abandon    func(sdk.Context, contract.Outcome) error
	Timer      func(sdk.Context, contract.Timer) error
	// Propose and ProposeForApp run in place of Send and SendForApp for a deal. A module that has Send and no Propose
	// can make none.
	Propose, ProposeForApp func(sdk.Context, contract.Call) error
	Prepare, Commit, Abort func(sdk.Context, contract.Call) error
	// ReadsTerms is as in [contract.Contract], for all three handlers that vet a deal.
	ReadsTerms bool
	// Invoke comes through a gateway, so no account has signed it either.
	Invoke func(sdk.Context, contract.Invocation) error
}

// The texts that callers see. They are in receipts and in the state, so they must not change.
const (
	codeOutOfGas = "out_of_gas"
	codeDropped  = "the chain no longer has the service's contract"
	codeNoApps   = "the service takes no calls from apps"
	codeNoDeals  = "no_deals"
)

type brokerContextKey struct{}

// Broker returns the broker's side of a handler's run, with which it can make further calls. It returns
// nil outside a handler.
func Broker(ctx sdk.Context) contract.Context {
	inner, _ := ctx.Value(brokerContextKey{}).(contract.Context)
	return inner
}

// Register adds a contract, which the ledger's admin can then give to services. It is for the app's
// constructor, and panics if the name is taken.
func (k *Keeper) Register(name string, handlers Handlers) Caller {
	send := func(inner contract.Context, call contract.Call) error { return k.running.send(inner, &handlers, call) }
	wrapped := contract.Contract{
		Send: send, Propose: send, Prepare: wrap(k, forQueues, handlers.Prepare),
		Commit: wrap(k, forQueues, handlers.Commit), Abort: wrap(k, forQueues, handlers.Abort),
		Callback: wrap(k, forQueues, handlers.Callback), Rollback: wrap(k, forQueues, handlers.Rollback),
		Abandon: wrap(k, forQueues, handlers.Abandon), Timer: wrap(k, forQueues, handlers.Timer),
		Invoke: wrap(k, forApps, handlers.Invoke), ReadsTerms: handlers.ReadsTerms,
	}
	if handlers.Execute != nil {
		wrapped.Execute = func(inner contract.Context, call contract.Call) (result []byte, err error) {
			err = k.running.run(inner, &k.running.queuedGas, func(ctx sdk.Context) (err error) {
				result, err = handlers.Execute(ctx, call)
				return err
			})
			return result, err
		}
	}
	k.add(name, wrapped)
	return Caller{k, name}
}

func wrap[Input any](
	k *Keeper, total func(*runner) *uint64, handler func(sdk.Context, Input) error,
) brokerHandler[Input] {
	if handler == nil {
		return nil
	}
	return func(inner contract.Context, input Input) error {
		return k.running.run(inner, total(k.running), func(ctx sdk.Context) error { return handler(ctx, input) })
	}
}

// runner runs the handlers of one block.
type runner struct {
	ctx    sdk.Context
	params *modulev1.Params
	// fromModule is set while the broker runs a call from [Caller.Send].
	fromModule bool
	// sendGas is what Send handlers have used, and queuedGas what the others have.
	sendGas, queuedGas uint64
	// usesGas is by service.
	usesGas map[string]bool
	// keep makes the last run take effect.
	keep func()
}

func (r *runner) send(inner contract.Context, handlers *Handlers, call contract.Call) error {
	handler, forModule := handlers.SendForApp, handlers.Send
	if call.Deal != nil {
		handler, forModule = handlers.ProposeForApp, handlers.Propose
	}
	if r.fromModule {
		handler = forModule
	}
	switch {
	case handler == nil && r.fromModule && handlers.Send == nil:
		return nil
	case handler == nil && call.Deal != nil:
		return errors.New(codeNoDeals)
	case handler == nil:
		return errors.New(codeNoApps)
	}
	return r.run(inner, &r.sendGas, func(ctx sdk.Context) error { return handler(ctx, call) })
}

func (r *runner) run(inner contract.Context, used *uint64, handler func(sdk.Context) error) error {
	var branch sdk.Context
	branch, r.keep = r.ctx.CacheContext()
	return r.limit(inner, used, func(m metered) error {
		return handler(branch.WithGasMeter(m.meter).WithValue(brokerContextKey{}, m))
	})
}

// finish is the broker's word on the last run. It may discard one that succeeded, if the result is over the terms.
func (r *runner) finish(kept bool) {
	if kept && r.keep != nil {
		r.keep()
	}
	r.keep = nil
}

// noteServices comes after the block's transactions, which may change the registry, and before its queued work.
func (r *runner) noteServices(registered *broker.Registry) {
	r.usesGas = map[string]bool{}
	for _, service := range registered.Services {
		r.usesGas[service.Name] = service.Contract != broker.Echo && service.Contract != broker.Worker
	}
}

// allow leaves queued work for the next block, and refuses new calls, once this block's gas for them is spent.
// Queued work that uses gas is Limited until then, so that the retries of held pairs cannot take it all (R5).
func (r *runner) allow(work broker.Work) broker.Allowance {
	used, sharesGas := r.queuedGas, true
	if work.Send {
		used, sharesGas = r.sendGas, false
	}
	switch {
	case sharesGas && !r.usesGas[work.Service]:
		return broker.Unlimited
	case used >= r.params.BlockHandlerGas:
		return broker.Spent
	case sharesGas:
		return broker.Limited
	}
	return broker.Unlimited
}
