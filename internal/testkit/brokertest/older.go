package brokertest

import (
	"crypto/sha256"
	"maps"

	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/registry"
)

// These are keys of the broker's state.
const registryKey, registryHashKey, memoryKey, movedKey = "R", "H", "F", "I"

// These start the keys of the registry's entries, and of routes.
const entryTag, routeTag = 'M', 'r'

// Age makes the state of a ledger that has saved no call into what rules 2 would have left: it names no rules, and
// groups no keys. The next block lifts it. edit, if set, changes the registry too.
func (l *Ledger) Age(edit func(*registry.Registry)) {
	l.t.Helper()
	aged, err := registry.Decode(l.View().Registry().Encode())
	if err != nil {
		l.t.Fatal(err)
	}
	maps.DeleteFunc(l.State, func(key string, _ []byte) bool { return key[0] == entryTag || key == movedKey })
	aged.Versions.Rules = 0
	if edit != nil {
		edit(aged)
	}
	hash, memory := sha256.Sum256(aged.Encode()), l.State[memoryKey]
	l.State[registryKey], l.State[registryHashKey], l.State[memoryKey] = aged.Encode(), hash[:], memory[:len(memory)-1]
}

// Greeted gives a route that has carried nothing the record of one whose greeting a peer under rules 4 has forgotten.
func Greeted(state kv.Memory, peer string) {
	const recordBytes, greetedAt = 158, 155
	record := make([]byte, recordBytes)
	record[greetedAt] = 1
	state[string([]byte{routeTag, byte(len(peer))})+peer] = record
}
