package app

import "strings"

// KeyLength is the length of what Key returns.
const KeyLength = 14

const (
	// keyDigits are those of the Go client's keys.
	keyDigits = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567"
	// The product of these two is 1, modulo 2^64.
	scrambler   = 0x9e3779b97f4a7c15
	unscrambler = 0xf1de83e19937733d
)

// Key is how the key of a call ends, and may be the whole of it. It holds the ID and the behaviour,
// because an outcome brings the key back to the source and the payload does not come with it.
// It is scrambled, so that keys neither rise nor compress.
func Key(id ID, spec Spec) string {
	bits := fold(fold(uint64(id)*scrambler) * scrambler)
	var key [KeyLength]byte
	key[KeyLength-1] = keyDigits[(uint64(spec.Behaviour)^bits>>32)&31]
	for i := range KeyLength - 1 {
		key[i] = keyDigits[bits&31]
		bits >>= 5
	}
	return string(key[:])
}

// ParseKey reads the end of a key, and reverses Key. It fails for a key that the broker chose.
func ParseKey(key string) (id ID, behaviour Behaviour, ok bool) {
	if len(key) < KeyLength {
		return 0, 0, false
	}
	var bits, last uint64
	for i, character := range []byte(key[len(key)-KeyLength:]) {
		digit := strings.IndexByte(keyDigits, character)
		if digit < 0 {
			return 0, 0, false
		}
		// The last digit is the behaviour's. Its shift is past 64 bits, so it adds nothing here.
		last = uint64(digit)
		bits |= last << (5 * i)
	}
	return ID(fold(fold(bits)*unscrambler) * unscrambler), Behaviour((last ^ bits>>32) & 31), true
}

// fold mixes the high half into the low half. It is its own inverse.
func fold(bits uint64) uint64 { return bits ^ bits>>32 }
