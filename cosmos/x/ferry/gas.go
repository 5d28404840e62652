package ferry

import (
	"time"

	storetypes "github.com/cosmos/cosmos-sdk/store/v2/types"

	"tidewater.example/ferry/contract"
)

// What a handler pays to use the broker. Bytes are cheap, so that it can store the largest payload.
const (
	accessGas     = 1000
	accessByteGas = 3
)

// metered charges a handler for each use of its context, so that no loop over it runs for ever.
type metered struct {
	inner contract.Context
	meter storetypes.GasMeter
}

func (m metered) charge(size int) {
	m.meter.ConsumeGas(accessGas+accessByteGas*uint64(size), ModuleName)
}

func (m metered) Get(key string) []byte {
	value := m.inner.Get(key)
	m.charge(len(key) + len(value))
	return value
}

func (m metered) Set(key string, value []byte) {
	m.charge(len(key) + len(value))
	m.inner.Set(key, value)
}

func (m metered) Delete(key string) { m.Set(key, nil) }

func (m metered) Send(request contract.Request) (contract.Call, error) {
	m.charge(len(request.Payload) + len(request.Terms)*len(request.Legs))
	for _, leg := range request.Legs {
		m.charge(len(leg.Payload))
	}
	return m.inner.Send(request)
}

func (m metered) Attach(attachments ...contract.Attachment) error {
	for _, attachment := range attachments {
		m.charge(len(attachment.ID))
	}
	return m.inner.Attach(attachments...)
}

func (m metered) Defer() error {
	m.charge(0)
	return m.inner.Defer()
}

func (m metered) Complete(completion contract.Completion) error {
	m.charge(len(completion.Result))
	return m.inner.Complete(completion)
}

func (m metered) After(delay time.Duration, payload []byte) error {
	m.charge(len(payload))
	return m.inner.After(delay, payload)
}

func (m metered) Log(data []byte) {
	m.charge(len(data))
	m.inner.Log(data)
}

func (m metered) Now() time.Time {
	m.charge(0)
	return m.inner.Now()
}

func (m metered) Height() uint64 {
	m.charge(0)
	return m.inner.Height()
}

// limit runs a handler on a meter of its own, and adds what it used to a total.
func (r *runner) limit(inner contract.Context, used *uint64, handler func(metered) error) error {
	meter := storetypes.NewGasMeter(r.params.HandlerGas)
	defer func() {
		*used += meter.GasConsumedToLimit()
		// The meter is asked, and not the panic, because the handler may have recovered from it.
		if meter.IsPastLimit() {
			panic(codeOutOfGas)
		}
	}()
	return handler(metered{inner, meter})
}

// limited puts every version of a contract that was written for any ledger under the gas limits.
func (k *Keeper) limited(free contract.Contract) contract.Contract {
	limited := free
	limited.Send, limited.Invoke = limitedBy(k, forApps, free.Send), limitedBy(k, forApps, free.Invoke)
	if free.Execute != nil {
		limited.Execute = func(inner contract.Context, call contract.Call) (result []byte, err error) {
			err = k.running.limit(inner, &k.running.queuedGas, func(m metered) (err error) {
				result, err = free.Execute(m, call)
				return err
			})
			return result, err
		}
	}
	limited.Callback, limited.Rollback = limitedBy(k, forQueues, free.Callback), limitedBy(k, forQueues, free.Rollback)
	limited.Abandon, limited.Timer = limitedBy(k, forQueues, free.Abandon), limitedBy(k, forQueues, free.Timer)
	limited.Propose, limited.Prepare = limitedBy(k, forApps, free.Propose), limitedBy(k, forQueues, free.Prepare)
	limited.Commit, limited.Abort = limitedBy(k, forQueues, free.Commit), limitedBy(k, forQueues, free.Abort)
	if free.Previous != nil {
		limited.Previous = new(k.limited(*free.Previous))
	}
	return limited
}

// forApps and forQueues choose the total that a handler's gas counts against.
func forApps(r *runner) *uint64 { return &r.sendGas }

func forQueues(r *runner) *uint64 { return &r.queuedGas }

// A brokerHandler is any that has no result.
type brokerHandler[Input any] = func(contract.Context, Input) error

func limitedBy[Input any](k *Keeper, total func(*runner) *uint64, free brokerHandler[Input]) brokerHandler[Input] {
	if free == nil {
		return nil
	}
	return func(inner contract.Context, input Input) error {
		return k.running.limit(inner, total(k.running), func(m metered) error { return free(m, input) })
	}
}
