// Package keyring holds the secret with which a node opens the envelopes for its ledger (R19).
//
// The ledger's state has only the public half. Whichever node proposes the block that needs a new key
// makes one, and the other nodes ask it, or each other, for the secret before they vote. If all lose it, the ledger
// takes another key, and its peers encrypt again. So a secret is never the only way to a call.
//
// A node keeps the keys of its last final and last executed blocks, and those proposed since. It deletes the rest.
package keyring

import (
	"crypto/ed25519"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/envelope"
	"tidewater.example/ferry/internal/wire/route"
)

// Config describes one node. The zero Config is that of a ledger's only node, which forgets its key when it stops.
type Config struct {
	// Dir keeps the secrets. It belongs with the node's keys, outside its data.
	Dir string
	// Siblings are the ledger's other nodes, which know this one by Key.
	Siblings *ledger.List
	Key      ed25519.PrivateKey
}

// Ring is a node's keys. It is safe for concurrent use.
type Ring struct {
	config Config
	log    *slog.Logger
	// lacking has a value when a key may need to be fetched.
	lacking chan struct{}
	// siblings are those that the ring has heard of. They change under mu.
	siblings atomic.Pointer[[]ledger.Node]
	// opening lists the held keys, for readers that must not wait for the disk.
	opening atomic.Pointer[[]*envelope.Key]

	mu   sync.Mutex
	held map[route.PublicKey]*envelope.Key
	// final and tip are the ledger's keys after its last final and last executed block.
	final, tip route.PublicKey
	// retired means that the tip's key must be replaced, and lost is one that no sibling gave.
	retired bool
	lost    route.PublicKey
	// candidate is the key that this node proposes while one is wanted.
	candidate route.PublicKey
	offers    map[string]offered
	departed  departed
	// damaged are the keys whose files were set aside.
	damaged      []route.PublicKey
	misaddressed misaddressed
}

// Open reads the secrets that the node has kept.
func Open(config Config, log *slog.Logger) (*Ring, error) {
	r := &Ring{
		config: config, log: log, lacking: make(chan struct{}, 1),
		held: map[route.PublicKey]*envelope.Key{}, offers: map[string]offered{},
	}
	r.misaddressed.byPeer, r.misaddressed.wait = map[string]refusals{}, firstDoubt
	kept, damaged, err := load(config.Dir)
	if r.damaged = damaged; len(damaged) > 0 {
		log.Warn("a decryption key's file is damaged, so the key will be fetched or replaced", "dir", config.Dir)
	}
	for _, key := range kept {
		r.held[key.Public] = key
	}
	r.list()
	r.relist(config.Siblings.Get())
	return r, err
}

// Keys returns those that may open an envelope.
func (r *Ring) Keys() []*envelope.Key { return *r.opening.Load() }

// SetTip reports the ledger's key after its last executed block, and whether that must be replaced.
// The first call must follow the first SetFinal.
func (r *Ring) SetTip(key route.PublicKey, retired bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if key != r.tip || retired != r.retired {
		r.tip, r.retired, r.candidate = key, retired, route.PublicKey{}
		r.tidy()
	}
}

// SetFinal reports the ledger's key after its last final block.
func (r *Ring) SetFinal(key route.PublicKey) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if key != r.final {
		r.final = key
		r.tidy()
	}
}

// Wanted reports whether the ledger needs a block with a new key.
func (r *Ring) Wanted() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.wanted()
}

func (r *Ring) wanted() bool {
	return r.tip.IsZero() || r.retired || r.tip == r.lost && r.held[r.tip] == nil ||
		r.tip == r.misaddressed.outranked || slices.Contains(r.departed.exposed, r.tip)
}

// Propose returns the key that the next block should adopt, or zero. Its secret is on disk by then.
func (r *Ring) Propose() route.PublicKey {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.wanted() {
		return route.PublicKey{}
	}
	if r.candidate.IsZero() {
		key := envelope.NewKey(envelope.NewSecret())
		r.candidate = key.Public
		r.keep(key)
	}
	return r.candidate
}

func (r *Ring) keep(key *envelope.Key) {
	r.held[key.Public] = key
	r.list()
	if err := save(r.config.Dir, key); err != nil {
		r.log.Warn("cannot save the decryption key, so a restart will fetch or replace it", "error", err)
	}
}

// needed lists the keys whose secrets the node should have. Some may be zero.
func (r *Ring) needed() []route.PublicKey {
	keys := []route.PublicKey{r.final, r.tip, r.candidate}
	for _, offer := range r.offers {
		if offer.replaces == r.tip {
			keys = append(keys, offer.key)
		}
	}
	return keys
}

// tidy deletes the secrets that are of no more use, and asks for those that are missing.
func (r *Ring) tidy() {
	needed := r.needed()
	for public := range r.held {
		if r.tip.IsZero() || slices.Contains(needed, public) {
			continue
		}
		delete(r.held, public)
		if err := remove(r.config.Dir, public); err != nil {
			r.log.Warn("cannot delete a former decryption key", "error", err)
		}
	}
	// What is left of a secret would still open recorded traffic.
	r.damaged = slices.DeleteFunc(r.damaged, func(public route.PublicKey) bool {
		return !r.tip.IsZero() && !slices.Contains(needed, public) && removeDamaged(r.config.Dir, public) == nil
	})
	r.list()
	r.forgetDeparted()
	wake.Raise(r.lacking)
}

func (r *Ring) list() { r.opening.Store(new(slices.Collect(maps.Values(r.held)))) }
