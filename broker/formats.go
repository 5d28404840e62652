package broker

import (
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// These names let a ledger outside this module use the types in the broker's methods.
type (
	// Store is the state of the block being made. It has point reads and writes, and no errors.
	Store = kv.Store
	// Reader reads one state that does not change.
	Reader = kv.Reader
	// MemoryStore is a Store in a map. maps.Clone takes a snapshot of it.
	MemoryStore = kv.Memory
	// StoreFailure is what a Store panics with if it cannot read. The block must then be dropped.
	StoreFailure = kv.Failure

	// Tx is a parsed transaction. Its Raw field has the bytes that a ledger orders.
	Tx = txn.Tx
	// Op is one operation of a batch.
	Op = txn.Op

	// Genesis is the registry with which a ledger starts.
	Genesis = registry.Genesis
	// Registry lists a ledger's admin, peers, services, gateways and relays.
	Registry = registry.Registry
	// Build lists the versions that one program can run.
	Build = registry.Build

	// PublicKey is one to which deliveries are encrypted.
	PublicKey = route.PublicKey
	// TrustRoot says whose attestations speak for a ledger.
	TrustRoot = route.TrustRoot
	// Verifiers has a verifier for each kind of trust root. Package chain makes one.
	Verifiers = route.Verifiers
)

const (
	// SendOp is the kind of Op that [Block.Send] takes.
	SendOp = txn.Send
	// Saved is the code of its result if it made a call.
	Saved = event.Saved
	// DatedKeyPrefix starts, before Unix seconds and a dot, a key that the ledger may forget (R7).
	DatedKeyPrefix = txn.DatedKeyPrefix
	// LeastBlockBytes hold one delivery under the smallest terms.
	LeastBlockBytes = limit.LeastSegmentBytes + limit.ProofBytes
	// NameRule describes [ValidName], for error messages.
	NameRule = route.NameRule
)

// ValidName reports whether a network, ledger, service or node may have the name.
func ValidName(name string) bool { return route.ValidName(name) }

// Parse decodes a transaction for this ledger, and checks a batch's signature. It reads no state.
func Parse(network, ledger string, raw []byte) (*Tx, error) {
	return txn.Parse(txn.Target{Network: network, Ledger: ledger}, raw)
}

// DecodeRegistry decodes what Registry.Encode gave.
func DecodeRegistry(encoded []byte) (*Registry, error) { return registry.Decode(encoded) }
