package broker

import (
	"slices"
	"time"

	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/txn"
)

// Unheard names the peers that have not answered since a cold start, and so may have seen calls which the ledger's data
// lacks (B1). Any value is safe, since it only has calls and withdrawals wait. See journal/unheard-peers.md.
type Unheard struct {
	Peers []string
	// Others says that there are more than those.
	Others bool
	// SinceMs is a time after that of any block which has been lost.
	SinceMs int64
}

// Has reports whether a peer may have a call under an index that the ledger has not given.
func (u Unheard) Has(peer string) bool { return u.Others || slices.Contains(u.Peers, peer) }

// MayHaveKey reports whether one of the peers may have a call under a key that the ledger does not know. No call has a
// fence's key, and no lost block could have taken one that is dated after the start.
func (u Unheard) MayHaveKey(key string) bool {
	dateMs, dated := txn.KeyDate(key)
	isLater := dated && dateMs-limit.KeyLead.Milliseconds() > u.SinceMs
	return len(u.Peers) > 0 && !isLater && !txn.IsFenceKey(key)
}

// among leaves only those of some ledgers, unless none is given.
func (u Unheard) among(ledgers []string) Unheard {
	if len(ledgers) > 0 {
		u.Peers, u.Others = slices.DeleteFunc(ledgers, func(name string) bool { return !u.Has(name) }), false
	}
	return u
}

// unheardRetryAfter is how often a node asks such peers.
const unheardRetryAfter = 5 * time.Second

func refuseForUnheard(peer string) event.Result {
	return event.Result{
		Code: event.Full, RetryAfter: unheardRetryAfter,
		Detail: peer + " has not answered since this ledger's cold start, and may have seen calls that its data lacks",
	}
}

func (b *Block) readUnheard() {
	if !b.settings.isGuarded() {
		b.env.Unheard = Unheard{}
	}
	// The names go into results, so those of no peer are dropped.
	b.env.Unheard.Peers = slices.DeleteFunc(slices.Clone(b.env.Unheard.Peers), func(name string) bool {
		return b.settings.Peer(name) == nil
	})
}
