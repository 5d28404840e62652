package broker

import (
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/txn"
)

// Rehearse returns a function that takes deliveries, one after another, as the next block would, and
// returns what Apply would once the intake rate allowed it. It runs no contract, and the view's state stays as it is.
func (v *View) Rehearse() func(delivery *txn.Tx) error {
	block := v.broker.Begin(overlay{v.reader, kv.Memory{}}, Env{})
	block.rehearsal = true
	return block.deliver
}

// overlay keeps its writes to itself. A nil value is a deletion.
type overlay struct {
	under   kv.Reader
	written kv.Memory
}

func (o overlay) Get(key []byte) []byte {
	if value, found := o.written[string(key)]; found {
		return value
	}
	return o.under.Get(key)
}

func (o overlay) Set(key, value []byte) { o.written.Set(key, value) }

func (o overlay) Delete(key []byte) { o.written.Set(key, nil) }
