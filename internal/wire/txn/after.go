package txn

import (
	"crypto/sha256"
	"encoding/hex"
	"strings"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/limit"
)

// A strict after is strictPrefix, an AfterDigest in hex, and a key. It is met only by a call under that key whose own
// after had that digest, so it stands for all the calls before that one too (R7). No call has such a key, and a ledger
// under older rules therefore takes it as unmet. See journal/sender-order.md.
const strictPrefix = BrokerKeyPrefix + "="

// In a strict after, a key that is too long gives way to its stand-in: standInPrefix, its KeyHash in hex, and, if the
// key is dated, its part up to the dot.
const standInPrefix = BrokerKeyPrefix + "#"

// An after that starts with unlessPrefix, a key's length in hex and the key is met only while that key is unused, so
// its withdrawal bars every such call (R7). A hash would not find a key of rules 1. Any other after may follow, whose
// key may be a stand-in. A gateway of any release passes this form on, and rules before 6 take it as unmet. See
// journal/connector-fence.md.
const unlessPrefix = BrokerKeyPrefix + "!"

// UnusedKeyBytes is the longest key that an after can need unused. It leaves room for a strict after with a stand-in.
const UnusedKeyBytes = 48

// StrictKeyBytes is the longest key that a strict after can hold.
const StrictKeyBytes = limit.KeyBytes - len(strictPrefix) - 2*len(AfterDigest{})

const keyDomain = "ferry/key/v1"

// KeyHash is what a ledger finds a service's key by, together with its date.
type KeyHash [16]byte

// HashKey takes the service's name without its ledger's.
func HashKey(service, key string) KeyHash {
	var scratch [len(keyDomain) + 1 + limit.NameBytes + limit.KeyBytes]byte
	hash := sha256.Sum256(append(codec.AppendBytes(append(scratch[:0], keyDomain...), service), key...))
	return KeyHash(hash[:])
}

// FitKey returns the key, or its stand-in if a strict after cannot hold it.
func FitKey(service, key string) string {
	if len(key) <= StrictKeyBytes {
		return key
	}
	return standIn(service, key)
}

func standIn(service, key string) string {
	hash, date := HashKey(service, key), ""
	if _, dated := KeyDate(key); dated {
		date = key[:strings.IndexByte(key, '.')+1]
	}
	return standInPrefix + hex.EncodeToString(hash[:]) + date
}

// CutStandIn takes a stand-in apart. KeyDate reads the same from date as from the key.
func CutStandIn(standIn string) (hash KeyHash, date string, is bool) {
	date, is = cutHex(standIn, standInPrefix, hash[:])
	return hash, date, is
}

// AfterDigest is the start of an after's SHA-256. Only one service chooses the afters that are compared, so nobody
// gains by a collision.
type AfterDigest [8]byte

// DigestAfter returns the digest of an after.
func DigestAfter(after string) AfterDigest {
	hash := sha256.Sum256([]byte(after))
	return AfterDigest(hash[:])
}

// StrictAfter names the call under key, provided that it was saved with this after of its own. It takes the key
// as FitKey gives it.
func StrictAfter(key, itsAfter string) string {
	digest := DigestAfter(itsAfter)
	return strictPrefix + hex.EncodeToString(digest[:]) + key
}

// CutStrictAfter takes a strict after apart.
func CutStrictAfter(after string) (key string, itsAfter AfterDigest, strict bool) {
	key, strict = cutHex(after, strictPrefix, itsAfter[:])
	return key, itsAfter, strict && key != ""
}

// Unless adds to an after, which may be empty, that a key of at most UnusedKeyBytes must be unused.
func Unless(service, unused, after string) string {
	condition := unlessPrefix + hex.EncodeToString([]byte{byte(len(unused))}) + unused
	if len(condition)+len(after) <= limit.KeyBytes {
		return condition + after
	}
	if key, itsAfter, strict := CutStrictAfter(after); strict {
		return condition + strictPrefix + hex.EncodeToString(itsAfter[:]) + standIn(service, key)
	}
	return condition + standIn(service, after)
}

// CutUnless takes apart what Unless has made.
func CutUnless(after string) (unused, rest string, is bool) {
	var length [1]byte
	if rest, is = cutHex(after, unlessPrefix, length[:]); !is || int(length[0]) > len(rest) {
		return "", "", false
	}
	return rest[:length[0]], rest[length[0]:], true
}

// cutHex fills out from the digits that follow the prefix.
func cutHex(text, prefix string, out []byte) (rest string, found bool) {
	rest, found = strings.CutPrefix(text, prefix)
	digits := hex.EncodedLen(len(out))
	if !found || len(rest) < digits {
		return "", false
	}
	_, err := hex.Decode(out, []byte(rest[:digits]))
	return rest[digits:], err == nil
}

// seriesPrefix starts no after that can be met, so a series never has the digest of one.
const seriesPrefix = BrokerKeyPrefix + "@"

// DigestSeries gives Op.Series. It is zero for the empty name.
func DigestSeries(name string) AfterDigest {
	if name == "" {
		return AfterDigest{}
	}
	return DigestAfter(seriesPrefix + name)
}

// InSeries reports whether a Send names a series.
func (op *Op) InSeries() bool { return op.Series != AfterDigest{} }

// Mark is what a ledger keeps with a Send's key, for the call that follows it to name: its series, or else the digest
// of its after, if it has one.
func (op *Op) Mark() AfterDigest {
	if op.InSeries() || op.After == "" {
		return op.Series
	}
	return DigestAfter(op.After)
}
