package signature

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

const (
	// A table takes 40 KiB, and as long to make as it saves in busyAfter checks.
	busyAfter, mostTables = 8, 128
	// Once so many keys are known, all are forgotten, so that retired ones make room.
	mostKeys = 4096
)

// table has multiples of one key, with which a check needs no doublings.
type table struct {
	key     [ed25519.PublicKeySize]byte
	negated *curve.EdwardsBasepointTable
}

// newTable returns nil for a key that some rule refuses.
func newTable(key [ed25519.PublicKeySize]byte) *table {
	encoded := curve.CompressedEdwardsY(key)
	point, err := new(curve.EdwardsPoint).SetCompressedY(&encoded)
	if err != nil || !encoded.IsCanonicalVartime() || point.IsSmallOrder() {
		return nil
	}
	return &table{key, curve.NewEdwardsBasepointTable(point.Neg(point))}
}

// proves takes only what every rule does: S is reduced, and R is the encoding of [S]B - [k]A (RFC 8032, 5.1.7).
func (t *table) proves(signed Signed) bool {
	message, signature := signed.Message, signed.Signature
	encodedR := signature[:curve.CompressedPointSize]
	s, err := scalar.NewFromCanonicalBytes(signature[len(encodedR):])
	if err != nil {
		return false
	}
	digest := sha512.New()
	for _, part := range [][]byte{encodedR, t.key[:], message} {
		digest.Write(part)
	}
	k, _ := scalar.NewFromBytesModOrderWide(digest.Sum(nil)) // Only another length can fail.
	var r, ofKey curve.EdwardsPoint
	r.Add(r.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, s), ofKey.MulBasepoint(t.negated, k))
	return bytes.Equal(new(curve.CompressedEdwardsY).SetEdwardsPoint(&r)[:], encodedR)
}

var keys keyBook

// keyBook counts each key's valid signatures, and has the tables of the busy ones.
type keyBook struct {
	mu      sync.Mutex
	entries map[[ed25519.PublicKeySize]byte]keyEntry
	tables  int
}

type keyEntry struct {
	valid int
	table *table
}

func (b *keyBook) tableOf(key ed25519.PublicKey) *table {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.entries[[ed25519.PublicKeySize]byte(key)].table
}

func (b *keyBook) count(key ed25519.PublicKey) {
	b.mu.Lock()
	defer b.mu.Unlock()
	name := [ed25519.PublicKeySize]byte(key)
	entry := b.entries[name]
	// A key that stays busy with no table may be waiting for those of retired ones.
	if b.entries == nil || len(b.entries) >= mostKeys || entry.valid >= mostKeys {
		b.entries, b.tables, entry = map[[ed25519.PublicKeySize]byte]keyEntry{}, 0, keyEntry{}
	}
	if entry.valid++; entry.valid == busyAfter && b.tables < mostTables {
		entry.table = newTable(name)
		b.tables++
	}
	b.entries[name] = entry
}
