package txn

import (
	"crypto/sha256"
	"encoding/hex"
	"strings"

	"tidewater.example/ferry/internal/wire/limit"
)

// StrictAfterRules is the first version of the rules under which a strict after can be met.
const StrictAfterRules = 4

// A strict after is strictPrefix, an AfterDigest in hex, and a key. It is met only by a call under that key whose own
// after had that digest, so it stands for all the calls before that one too (R7). No call has such a key, and a ledger
// under older rules therefore takes it as unmet. See journal/sender-order.md.
const strictPrefix = BrokerKeyPrefix + "="

// AfterDigest is the start of an after's SHA-256. Only one service chooses the afters that are compared, so nobody
// gains by a collision.
type AfterDigest [8]byte

// DigestAfter returns the digest of an after.
func DigestAfter(after string) AfterDigest {
	hash := sha256.Sum256([]byte(after))
	return AfterDigest(hash[:])
}

// StrictAfter names the call under key, provided that it was saved with this after of its own. If the key leaves no
// room for that, it returns an after that is never met.
func StrictAfter(key, itsAfter string) string {
	digest := DigestAfter(itsAfter)
	if strict := strictPrefix + hex.EncodeToString(digest[:]) + key; len(strict) <= limit.KeyBytes {
		return strict
	}
	return strictPrefix
}

// CutStrictAfter takes a strict after apart.
func CutStrictAfter(after string) (key string, itsAfter AfterDigest, strict bool) {
	rest, strict := strings.CutPrefix(after, strictPrefix)
	digits := hex.EncodedLen(len(itsAfter))
	if !strict || len(rest) <= digits {
		return "", itsAfter, false
	}
	_, err := hex.Decode(itsAfter[:], []byte(rest[:digits]))
	return rest[digits:], itsAfter, err == nil
}
