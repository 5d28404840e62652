package txn

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/route"
)

const (
	// DefaultTimeout is for a call that names none.
	DefaultTimeout = 10 * time.Minute
	// BrokerKeyPrefix starts the keys that the broker gives to handlers' sends, and dated keys.
	BrokerKeyPrefix = "~"
)

// Kind is what an operation does.
type Kind uint8

// The operations, with the fields that each uses.
const (
	// Send saves a call: Service, Key, After, Peer, Lane, Timeout, Body.
	Send Kind = iota + 1
	// Withdraw returns the call saved under a key, or bars the key: Service, Key.
	Withdraw
	// Cancel asks the destination not to run a call: Service, Key.
	Cancel
	// Vote is a worker's answer to a call from Peer: Service, Peer, Lane, Index, Round, Accept, Oversized, Body.
	Vote
	// Admin applies the registry.Change encoded in Body.
	Admin
)

// Op is one operation of a batch.
type Op struct {
	Kind   Kind
	Lane   uint8
	Accept bool
	// Oversized stands for an accepting vote's result that no transaction could hold.
	Oversized bool
	// Service is the local service, without the ledger's name.
	Service    string
	Key, After string
	// Peer is the service at the other end.
	Peer contract.Address
	// Timeout counts from the block that saves the call, in whole milliseconds. Zero is DefaultTimeout.
	Timeout      time.Duration
	Index, Round uint64
	// Body is a payload, a vote's result or refusal text, or a change.
	Body []byte
	// Digest is a Send's ContentDigest. Parse fills it in.
	Digest route.Hash
}

// Validate makes every check that needs no state. One invalid operation spoils its whole batch.
func (op *Op) Validate() error {
	if len(op.Body) > limit.PayloadBytes {
		return fmt.Errorf("%d bytes is over the limit of %d for a payload or result", len(op.Body), limit.PayloadBytes)
	}
	switch op.Kind {
	case Admin:
		return nil
	case Send:
		if op.Timeout < 0 || op.Timeout > limit.Timeout {
			return errors.New("the timeout must be between 0 and 7 days")
		}
		if op.After != "" {
			if err := checkKey(op.After); err != nil {
				return fmt.Errorf("after: %w", err)
			}
		}
	case Withdraw, Cancel, Vote:
	default:
		return fmt.Errorf("unknown kind of operation %d", op.Kind)
	}
	if !route.ValidName(op.Service) {
		return fmt.Errorf("service %.80q: a name is %s", op.Service, route.NameRule)
	}
	if (op.Kind == Send || op.Kind == Vote) && (!route.ValidName(op.Peer.Ledger) || !route.ValidName(op.Peer.Service)) {
		return fmt.Errorf("%.140q is not ledger/service, where each name is %s", op.Peer.String(), route.NameRule)
	}
	if op.Kind == Vote {
		return nil
	}
	if op.Kind != Cancel && ReservedKey(op.Key) {
		return fmt.Errorf("keys that start with %q belong to the broker, unless they are dated as %sSECONDS.ANYTHING",
			BrokerKeyPrefix, DatedKeyPrefix)
	}
	return checkKey(op.Key)
}

func checkKey(key string) error {
	if key == "" || len(key) > limit.KeyBytes || !utf8.ValidString(key) {
		return fmt.Errorf("a key is 1 to %d bytes of UTF-8", limit.KeyBytes)
	}
	return nil
}

// MaxSize bounds the operation's share of a batch's encoding.
func (op *Op) MaxSize() int {
	return 32 + len(op.Service) + len(op.Key) + len(op.After) + len(op.Peer.Ledger) +
		len(op.Peer.Service) + len(op.Body)
}

func (op *Op) append(out []byte) []byte {
	out = append(out, byte(op.Kind))
	switch op.Kind {
	case Send:
		out = codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(out, op.Service), op.Key), op.After)
		// Rounding up keeps a tiny timeout from turning into the default.
		out = codec.AppendUints(out, uint64((op.Timeout + time.Millisecond - 1).Milliseconds()))
		out = codec.AppendBytes(appendPeer(out, op.Peer, op.Lane), op.Body)
	case Withdraw, Cancel:
		out = codec.AppendBytes(codec.AppendBytes(out, op.Service), op.Key)
	case Vote:
		out = codec.AppendUints(codec.AppendBytes(out, op.Service), op.Index, op.Round)
		out = codec.AppendBytes(appendPeer(append(out, op.answer()), op.Peer, op.Lane), op.Body)
	case Admin:
		out = codec.AppendBytes(out, op.Body)
	}
	return out
}

// The answers that a vote can encode.
const (
	refuses = iota
	accepts
	acceptsOversized
)

func (op *Op) answer() byte {
	switch {
	case !op.Accept:
		return refuses
	case op.Oversized:
		return acceptsOversized
	}
	return accepts
}

func appendPeer(out []byte, peer contract.Address, lane uint8) []byte {
	return append(codec.AppendBytes(codec.AppendBytes(out, peer.Ledger), peer.Service), lane)
}

func (op *Op) read(r *codec.Reader) {
	op.Kind = Kind(r.Byte())
	switch op.Kind {
	case Send:
		op.Service, op.Key, op.After = r.Text(), r.Text(), r.Text()
		op.Timeout = time.Duration(r.UpTo(uint64(limit.Timeout.Milliseconds()))) * time.Millisecond
		op.Peer, op.Lane, op.Body = contract.Address{Ledger: r.Text(), Service: r.Text()}, r.Byte(), r.Bytes()
	case Withdraw, Cancel:
		op.Service, op.Key = r.Text(), r.Text()
	case Vote:
		op.Service, op.Index, op.Round = r.Text(), r.Uint(), r.Uint()
		answer := r.UpTo(acceptsOversized)
		op.Accept, op.Oversized = answer != refuses, answer == acceptsOversized
		op.Peer, op.Lane, op.Body = contract.Address{Ledger: r.Text(), Service: r.Text()}, r.Byte(), r.Bytes()
	case Admin:
		op.Body = r.Bytes()
	default:
		r.Fail()
	}
}

const contentDomain = "ferry/content/v1"

// ContentDigest tells a resend from a conflict (R7). It leaves out the timeout and the after key,
// which a client may change between attempts.
func ContentDigest(to contract.Address, lane uint8, payload []byte) route.Hash {
	var scratch [1024]byte
	input := appendPeer(append(scratch[:0], contentDomain...), to, lane)
	return sha256.Sum256(append(input, payload...))
}
