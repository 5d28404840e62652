// Package kv is the state that a broker runs on: point reads and writes, with no scans and no errors.
//
// A store that cannot read its disk must stop the process's ledger by panicking with a Failure,
// because a broker that went on would compute a wrong block.
package kv

import "iter"

// Reader reads one consistent state.
type Reader interface {
	// Get returns nil if the key is absent. The value never changes afterwards, and the caller
	// must not change it. The store does not keep key.
	Get(key []byte) []byte
}

// Store is the state of the block being made.
type Store interface {
	Reader
	// Set keeps value, which is not empty and which the caller never changes again. It does not keep key.
	Set(key, value []byte)
	Delete(key []byte)
}

// A key that starts with PermanentTag goes on with a hash of 16 bytes, and has a small value. A store may keep
// such keys apart, in a form that is cheap while few of them are ever changed, deleted or found.
const (
	PermanentTag           = 'K'
	PermanentKeyBytes      = 17
	MaxPermanentValueBytes = 63
)

// Permanent reports whether a key is of that kind.
func Permanent(key []byte) bool { return len(key) == PermanentKeyBytes && key[0] == PermanentTag }

// Prefetcher is a Store that reads many keys together for less than it reads them one by one.
type Prefetcher interface {
	// Prefetch says which keys are about to be read. It changes no answer, and does not keep the keys.
	Prefetch(keys iter.Seq[[]byte])
}

// Failure is the panic of a store that cannot read. The broker never takes it for a contract's panic.
type Failure struct{ Err error }

func (f Failure) Error() string { return "state is unreadable: " + f.Err.Error() }

func (f Failure) Unwrap() error { return f.Err }

// Catch turns the panic of a Failure into an error. It must be deferred.
func Catch(err *error) {
	switch cause := recover().(type) {
	case nil:
	case Failure:
		*err = cause
	default:
		panic(cause)
	}
}

// Memory is a Store for tests and simulations. maps.Clone takes a snapshot.
type Memory map[string][]byte

// Get implements Reader.
func (m Memory) Get(key []byte) []byte { return m[string(key)] }

// Set implements Store.
func (m Memory) Set(key, value []byte) { m[string(key)] = value }

// Delete implements Store.
func (m Memory) Delete(key []byte) {
	delete(m, string(key))
	if GroupHead(key) {
		m.endGroup(key)
	}
}
